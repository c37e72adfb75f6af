# A power cut brought back an old tree without its record

**Found by** a model that recorded fleets under faults.
On Btrfs, two signed files of an old version went to `_aside` after a power cut.

**Cause.** The removal of a pruned tree was not synced before its record went. The tree came back with nothing to say that its files were
signed. This was reproduced on ext4 with the state folder on another disk. Six cuts on Btrfs brought trees back, but with their records.

**Fix.** `OUT/.kestrel` is synced before the record of an installed version goes. That costs one sync for each update.

**Test.** `test_a_power_cut_brings_back_no_tree_whose_record_has_gone` in `tests/system/test_medium.py`, which fails without the fix.
