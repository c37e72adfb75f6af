# Two tests failed once each on a crowded machine

**Found by** running the system tests three at a time beside other work. The peer was right in both.

- `test_segmented_sends_that_start_failing_are_replaced_and_logged_once` waited for a report with some bytes saved, in a download of 4 s. The disk was so busy
  that nothing was saved until all was. `under_way` now also takes a report with half the packets received. The three tests that use it still act during the download, and assert the same.
- `test_a_lone_database_with_a_log_is_withdrawn_from_a_drive_that_has_no_inodes_left[never]` looked in `_aside` as soon as `withdrawn` came. The peer had tried to make that folder
  just before the test freed the inodes, had said that the database stays in its replaced tree for now, and was stopped before its next try. The test now waits for that tree to go, and asserts the same.
