# A hook that exited with 255 was given up

**Found by** a model testing programs that use Kestrel's output. After three clean restarts of the peer, an `ssh` hook never ran again.

**Cause.** Any exit code above 128 was taken for a run that a stop had cut short.

**Fix.** Only the codes of SIGHUP, SIGINT, SIGKILL and SIGTERM are.

**Test.** `test_a_command_that_fails_with_255_is_not_given_up` in `tests/system/test_exits.py`.
