# The expected failure for a copy without dates passed once

**Found by** one full run of the tests.

**How it showed.** `test_an_update_of_a_copy_without_dates_sets_no_signed_file_aside` passed, which fails the run. It was made non-strict for a while.

**Cause.** The laptop started in the copied folder before it had heard of version 2, and began to install version 1 there afresh. If that ended before
version 2 became its target, it had dated files to update, and rightly set nothing aside. So it went in 1 of 25 runs, and in 25 of 25 with a round trip of 600 ms.

**Fix.** The laptop now begins version 2 before its folder is copied, so version 1 is never installed again. The test is strict again, and checks the same thing.
It failed as expected in 100 of 100 runs on one crowded core.

**Not taken.** The bug itself stays open. It loses nothing. A fix would have to keep the record of a version whose move was cut short, and that record also decides what is deleted.

**The other expected failures** that run real peers were then repeated on crowded cores, with peers that were paused at random, and with a test process that came late.

- `start_a_backup_of_a_running_laptop` in `test_twins.py` copied a running peer's state folder, and `cp` failed once when `contacts.new` was renamed under it.
  The peer is now paused for the copy. `test_a_backup_of_a_running_laptop_does_not_speak_for_it` still fails on 99094d2, in 4 of 4 runs.
- Several tests in `test_open_switch.py` must act within the 3 or 4 s for which strace delays a rename. Three went wrong when each wait of the test was made up to 6 s late,
  and none with 2 s. They are unchanged.
