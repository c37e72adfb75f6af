# Untouched files of a withdrawn version were kept in `_aside`

**Found by** a model checking a record of random requests. A laptop with version 2 heard of the withdrawal through version 4, which was withdrawn in turn while version 2 was being cleared away.

**Cause.** A replaced tree is named after the version that replaced it, and that version's record tells which one the tree holds. The second withdrawal dropped the record of the unfinished
version 4. The peer then guessed the oldest version on record, and compared version 2's files with the index of version 1.

**Fix.** A record after which a tree is named moves to `STATE/past` when it is dropped, and is looked for there. The guess remains for a record that a full disk did not take.

**Not taken.** Keeping version 4 until the tree has gone would keep its withdrawn bytes for as long as a program holds one old file open.

**Test.** `test_it_is_not_taken_for_work_once_the_version_that_evicted_it_has_been_dropped` in `tests/system/test_withdrawn_leftovers.py` fails without the fix.
