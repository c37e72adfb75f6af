# A test of the page failed now and then, through no fault of the peer

**Found by** one full run of the tests.

**How it showed.** In `test_the_page_in_a_browser_shows_no_go_when_its_peer_resumes_behind_the_fleet` the watcher logged nothing after its
pause, and its neighbour lost it.

**Cause.** The tests had been started in the background, and the shell that started them ended while the watcher was paused. A paused process
of an orphaned group gets SIGHUP, on which the peer rightly stops. In 160 further runs the test failed twice, both times at the moment when such a
shell ended, and both watchers had exited with 0. A small program that logs its signals confirmed it.

**Fix.** None is needed in the peer. The test is strict again. Start a run in the background with `setsid`.

**Wrong guesses.** I suspected a crash in the web server on aborted requests, and a hang after the jump in time. 240 runs under the sanitizers, with
random pauses and aborted requests, showed neither. What settled it was recording each peer's exit code on a failure.

**It happened again** in `test_a_relay_confirms_nothing_while_its_way_to_the_publisher_is_silent`, whose laptop gave 1. The publisher's log showed it running
5 s into a pause of 6 s, and its relay lost it then. Ending the shell during the pause gave the same logs in 2 of 2 runs. I first suspected the length of
the pause, but 250 runs with pauses of 4 to 9 s passed, and so did 300 runs on two crowded cores. The test is unchanged.
