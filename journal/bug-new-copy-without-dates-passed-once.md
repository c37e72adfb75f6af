# The expected failure for a copy without dates passed once

**Found by** one full run of the tests.

**How it showed.** `test_an_update_of_a_copy_without_dates_sets_no_signed_file_aside` passed, which fails the run. It was made non-strict for a while.

**Cause.** The laptop started in the copied folder before it had heard of version 2, and began to install version 1 there afresh. If that ended before
version 2 became its target, it had dated files to update, and rightly set nothing aside. So it went in 1 of 25 runs, and in 25 of 25 with a round trip of 600 ms.

**Fix.** The laptop now begins version 2 before its folder is copied, so version 1 is never installed again. The test is strict again, and checks the same thing.
It failed as expected in 100 of 100 runs on one crowded core.

**Not taken.** The bug itself stays open. It loses nothing. A fix would have to keep the record of a version whose move was cut short, and that record also decides what is deleted.
