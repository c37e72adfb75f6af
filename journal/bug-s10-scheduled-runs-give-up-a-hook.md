# Three scheduled runs gave up a failing command for good

- **Found by** a model testing the clients.
- **How it showed.** With two bundles and `--exit-when-complete`, a second try failed while the peer was leaving.
- **Cause.** The peer's own exit counted as a stop that the command might have caused.
- **Fix.** The runner tells a finish from a stop.
- **Test.** `NorDoFailuresWhileThePeerExitsOfItsOwnAccord` in `tests/hooks/runner_test.cpp`.
- **Cost.** None measured.
- **Not changed.** By the code, one failure before each of three reboots still gives the command up. That cannot be told from a command that reboots.
