# Two bundles both waited on exFAT when their room was taken early

**Found by** a model testing the store.

**Cause.** Such a disk gives no blocks ahead, so the ballast was written along with the first eighth of the downloads. Until then it protected neither.

**Fix.** A second bundle reserves its room, and writes the whole ballast, before its fetch begins. The first bundle carries on meanwhile.

**Test.** `test_tight_disks.py::test_one_of_two_bundles_finishes_on_exfat_when_the_room_for_both_is_taken_early`, which was an expected failure.

**Cost.** On such disks the second bundle begins later, by the time that it takes to write the smaller of the two. That was not measured.

**Rejected.** Holding up every write until the ballast is whole would also have held up withdrawals. So a ballast that must grow later, as when a refused
bundle gets its room, is still written along with the downloads.
