# A command and repairs set each other off

- **Found by** a model testing the fix that runs the command again after a repair.
- **How it showed.** The command started a program that changed a signed file. Repairs and runs followed each other, and after the third repair the copy stayed modified, with no go.
- **Cause.** Every repair ran the command again, even the last one that the peer would make.
- **Fix.** The third repair of one file does not run it, if that file was changed within five minutes of the last run. `OUT/NAME` stays as signed, the program keeps its own copy, and the log says so.
- **Test.** `tests/system/test_repaired_hooks.py`.
- **Cost.** The command still runs three times. A person who edits the same file three times, the last just after a run, looks the same to the peer. The machine then counts, though what the command set up leads to that person's copy.
- **Not chosen.** Stopping at the second repair would take two slips in a row for a program. Decay and deleted files are never counted, so they always run the command.
