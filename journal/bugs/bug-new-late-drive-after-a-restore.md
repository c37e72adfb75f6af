# A restored laptop went back a version if its drive came late

- **Found by** a model testing the core.
- **How it showed.** The state folder was restored to v1, and the drive with v2 was mounted after the peer had started. The peer put v1 back, and called it complete.
- **Cause.** The output folder was asked for its version only once, and a failure counted as having none.
- **Fix.** It is asked until it answers.
- **Test.** `test_so_does_one_that_is_restored_while_its_drive_is_away`.
- **Cost.** None known.
- **Still open.** A model testing this fix gave a running peer another drive, after the first had answered. That one is not asked, and goes back a version. `test_and_one_that_is_given_another_drive_while_it_runs` expects the failure.
