# An unreadable record ran a command again and again

- **Found by** a model testing the earlier fixes.
- **How it showed.** While `hooks/NAME.done` gave read errors, a command that succeeded ran 29 to 41 times in 4 s.
- **Cause.** To see whether a repair had come meanwhile, the runner read back the record that it had just written.
- **Fix.** It remembers the folder in which the command succeeded.
- **Test.** `ASuccessIsNotRepeatedBecauseItsRecordCannotBeRead` in `tests/hooks/runner_test.cpp`.
- **Cost.** None. The command runs once at each start, as for a lost record.
