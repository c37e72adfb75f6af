# Another user's open file is set aside

**Found by** a model testing programs that use installed files.

**Cause.** `Pruner::set_aside` takes unknown writers for none. Writes follow the file, and are lost if the operator then
removes that folder. Holding such files would keep all work on FUSE out of `_aside` until a restart.

**Fix.** None yet, for lack of time.

**Test.** An expected failure in `tests/system/test_open_replacing.py`.
