# A new output folder showed the wrong version, or none

**Found by** a model testing the core.

**How it showed.** While version 2 was being copied to a new `--out`, the peer printed `complete` for version 1 and ran
its command on the files of 2. During an update, the new folder stayed empty.

**Cause.** A version that is being moved is staged, and the ledger of the one before it still said installed. Only the
target was ever moved.

**Fix.** A move first records that the versions which it replaced are not installed. An installed version that lies in a
former folder is mended like any other, which copies it, if it fits beside the update.

**Test.** `test_a_replaced_version_does_not_pass_for_installed_while_the_next_is_moved` and the one after it, in
`tests/system/test_moved_out.py`.

**Cost.** The update pauses for that copy.
