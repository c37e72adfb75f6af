# A publisher's command was given a file that had been added since the start

**Found by** a model testing the clients, also on a seed. The command failed once, a draft was saved in the folder, and the next run copied that and counted.

**Cause.** The store looked for unsigned files only until the version was complete, and the check around each run passed over them.

**Fix.** In a folder that is served where it lies, an unsigned file refuses or spoils a run. While the command wants the folder, the store looks too, and installs a copy.

**Test.** `tests/system/test_hook_input.py`, `…added_after_the_first_look…`.

**A file that comes and goes within one run** spoils it too, unless it is a database's log, which SQLite's readers make. So a command that makes any other passing file there never counts, and the log says why.
The spoilt run has still seen the file. Only a copy for every publisher with a command could prevent that.

**Expected to fail:** `test_passing_changes.py`, for what the spoilt run sees.
