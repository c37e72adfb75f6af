# A fleet that numbers by date could never roll back

**Found by** a model testing the fix of [the stale rollback](bug-w1-rollback-signs-stale-content.md), which caused it.

**How it showed.** `rollback` refused every version whose `--number` had skipped.

**Cause.** A skip was taken as the sign of a restored publisher, which does not know what the fleet had.

**Fix.** A publisher notes the time of change of a file that each version rewrites, which no copy can keep. If that still fits, the head says that the skipped numbers are unused. A disk image or a second publisher can still be wrong
about that, so a machine that holds such a number [says so](bug-new-rollback-passes-an-overruled-version.md), and `rollback` refuses.

**Test.** `test_a_fleet_that_numbers_by_date_goes_back_on_either_machine` and `test_numbers_that_a_restored_publisher_skips_leave_no_way_back`.

**Cost.** The first skip after a state folder has been copied, or given to another user, has no way back. Nor has one that 0.3.0 signed, or a machine's first since then.

**What failed.** A neighbour proves nothing, since it may be a new laptop. We first noted the lock file's time, and excused a missing note. A model testing that
restored with `rsync`, which leaves an unchanged file alone, and from a backup of 0.3.0, and got stale content both times.
