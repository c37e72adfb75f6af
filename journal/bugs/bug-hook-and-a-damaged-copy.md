# A command's success outlasted damage to its copy

- **Found by** a model testing the clients.
- **How it showed.** A link that the command had made led to the damaged folder after a repair. A run also counted though the peer had announced damage during it.
- **Cause.** The record named no folder, and only the files' times were compared.
- **Fix.** The record names the path, and the command runs again for another. A run does not count if the peer announced damage meanwhile.
- **Test.** `tests/system/test_repaired_hooks.py`, and `NorIfThePeerFoundTheCopyDamagedMeanwhile` in `tests/hooks/runner_test.cpp`.
- **Cost.** A command can now succeed twice for one version: once for each folder.
- **Wrong guess.** The saved ledger does not yet name the new home when `complete` is printed, so the output folder has to be asked.
- **What failed.** At first any moment of being incomplete voided a run, so a command that only opened a database on tmpfs never counted. The home's name alone also missed a moved output folder. A model testing the fix found both.
- **It caused** [another bug](bug-hook-and-repairs-feed-each-other.md).
