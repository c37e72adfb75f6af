# A repair waited for another bundle's command

**Found by** a model testing the store's fixes. An edited file stayed, and `status` blamed a command that had not begun.

**Cause.** [A command that awaits its turn](bug-version-replaced-before-its-command.md) held its bundle against every switch, also that of a repair.

**Fix.** It holds nothing while its copy is in repair.

**Test.** `RunnerTest.ButItIsRepairedMeanwhile`.
