# A laptop once exited behind two relays while the publisher was paused

**Found by** one full run of the tests on a busy machine, in `test_a_relay_confirms_nothing_while_its_way_to_the_publisher_is_silent[2]`.
The exit code was not kept.

**What was tried.** The same steps never made a laptop exit in 980 runs, 40 at a time: 400 on four cores, 500 on one, and 80 with
a relay or the laptop paused for up to 9 s. Reading found no way to a 0 in that test, since nobody asks the publisher before its pause.

**The likely cause** is outside the program, and is not proven. When the shell that had started the tests in the background ended,
paused processes were sent SIGCONT or SIGHUP. That was reproduced for the page's test, which failed in the same run. A publisher
that wakes confirms, and the laptop is then right to exit.

**What the reading did find.** A relay reused the answer that it had fetched for an earlier laptop. That is fixed under
[bug 26](bug-26-exit-0-unconfirmed.md): a 0 now needs a word given since the laptop started.

**Test.** The same one, with no mark. It now shows the exit code and the log if it fails.
