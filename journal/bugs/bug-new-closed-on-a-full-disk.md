# A folder that was closed on a full disk came back open

**Found by** a model that recorded fleets under faults.
After `chmod 700` on a full disk, a withdrawal and a new publication, `OUT/NAME` had mode 755.

**Cause.** The wish could not be saved. The withdrawal must not wait for room, so it removed the only place that showed the wish.

**Fix.** A record that the disk refuses stays in the bundle's memory, where every later reader finds it, and a withdrawn bundle tries the save
again every 2 s. It is also appended to the old record, whose last block mostly has room, so that it outlasts the process.

**Test.** `test_what_was_closed_on_a_full_disk_stays_closed_after_a_withdrawal` in `tests/system/test_full_disk_records.py`. Both cases fail
without the fix. A first draft filled only the state folder's disk and passed anyway, since the output folder has a copy of the record.

**Wishes that do not fit in that block** were still lost if the peer ended between the withdrawal and the first room. The peer now reads its
record back, and leaves an empty mark if a wish is missing. A process that finds the mark and no tree closes all of the next version, and says so.
The third case of the test failed without this. `test_more_is_closed_than_was_wished_only_while_nothing_shows_the_wishes` shows that the mark ends.

**Cost.** In that case the owner must open again what others are to read. A disk that refuses even an empty file gets no mark.

**Not taken.** Keeping the withdrawn tree until there is room would make a withdrawal wait. Room set aside for every entry is 60 MB for a million files.

**A wish that was given up** stayed on record, as a model testing the store showed: a group whose access was taken back on a full disk got the
next private version. Only the remaining wishes were appended. Now the differences are, with an empty wish for each that has ended.
`test_a_group_that_lost_its_access_on_a_full_disk_does_not_get_it_back` failed before.

**The mark counted only if the whole tree was gone,** as a model testing that fix showed: a closed folder that was removed by itself came back open. A process that finds
the mark now closes every entry of the installed version that is missing. `test_a_folder_that_was_closed_on_a_full_disk_and_then_removed_is_restored_closed`
in `test_closed_in_update.py` failed before. Keeping the mark until a survey finds the tree whole was not taken: an update that came first would have had all its new files closed.
