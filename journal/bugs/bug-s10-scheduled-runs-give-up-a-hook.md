# Three scheduled runs gave up a failing command for good

- **Found by** a model testing the clients.
- **How it showed.** With two bundles and `--exit-when-complete`, a second try failed while the peer was leaving.
- **Cause.** The peer's own exit counted as a stop that the command might have caused.
- **Fix.** The runner tells a finish from a stop.
- **Test.** `NorDoFailuresWhileThePeerExitsOfItsOwnAccord` in `tests/hooks/runner_test.cpp`.
- **Cost.** None measured.
- **What was left.** A later model found that three scheduled runs still gave it up if the laptop was switched off between them, or if `timeout` killed the command. The peer now records its own exit. A reboot after that is blamed on the command only if the next run comes within 10 minutes by the calendar. The test is `tests/system/test_scheduled_hooks.py`.
- **What failed.** Taking the time since the boot as a pause too broke the test of a command that fails and then reboots, so it was taken out. A machine that loses its date at each boot still gives the command up.
