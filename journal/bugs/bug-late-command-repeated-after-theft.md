# A thief's withdrawal made a command run twice

- **Found by** `test_what_waited_for_its_turn_is_not_carried_out`, which failed once with the peer's threads stalled at random.
- **How it showed.** A thief's withdrawal and the replacement of its key both came during a run of `--on-complete`. The run succeeded, and was repeated.
- **Cause.** The withdrawal called the job off, if the runner saw a status in between. The version that came back then got a second job beside the one that still ran.
- **Fix.** It gets back the job that is running, or whose success is being recorded.
- **Test.** `ARunIsNotRepeatedIfAWithdrawalTurnsOutMeanwhileToBeAThiefs` in `tests/hooks/runner_test.cpp`.
- **Cost.** None.
