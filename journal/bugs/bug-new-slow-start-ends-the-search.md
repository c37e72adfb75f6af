# A slow start used up the search of `--exit-when-complete`

**Found by** a model checking the changed tests. At a load of about 400 on 32 cores, `test_a_crowd_waits_for_a_busy_publisher` failed in 3 of 20 runs.

**How it showed.** A laptop gave 1 beside a live publisher, as little as a moment after its `complete`. The manual gives it 10 s.
Each of those laptops had taken 2 to 10 s to start.

**Cause.** The 10 s began with the process, and began again only if the peer was seen with an unfinished copy. A copy that was complete at the first look never was.

**Fix.** They begin when the peer starts to work. It costs nothing.

**Test.** `test_a_slow_start_does_not_shorten_the_search` fails without the fix. With it the crowd passed 30 of 30 runs, at a load of about 110 to 330.
