# A link to the state folder's drive hid that the drive was missing

**Found by** a model testing the operator's tools, in [an earlier fix](bug-new-go-with-the-state-drive-away.md). Version 2 was published with the
peer stopped, and the drive was unmounted. `kestrel fleet` gave a go for version 1.

**Cause.** The check looks for a note about each folder above the state folder. It resolved the path only as far as it existed, so it
stopped at the link, which now led nowhere, and never came to the mount point.

**Fix.** It follows such links too. Every command has the same check. No cost.

**Test.** `test_nor_is_there_one_if_a_link_leads_to_that_drive` in `tests/system/test_state_drive.py`, which failed before. The finder's script passes.

**Later,** a model testing this fix got the same go with a link whose target ends in `/`, once the mount point had gone too. The slash hid the last
folder's name, and is now dropped. `test_nor_if_the_link_ends_with_a_slash_and_the_mount_point_has_gone_too` failed before.
