# A correction wasted a half-fetched patch

**Found by** a model testing the store.

**How it showed.** A laptop with 42 of 59 MB of a patch fetched 42 MB more after one line was corrected.

**Cause.** The chain of both patches wanted a scratch file as large as all that the first one makes, and was declined for want of room.

**Fix.** With no room for that file, the earlier records are made whenever they are read. The room of unfinished versions counts too.

**Test.** `test_a_correction_uses_a_half_fetched_patch_with_no_room_for_scratch`, and the chain in `tests/patch/patch_test.cpp`.

**Cost.** About 24 MB of memory meanwhile, and records that are read out of order are made more than once.

**A wrong guess.** Counting the old tree's room was thought to be enough. Files, patch and scratch would still have needed 300 MB of 192.
