# A waiting hook ran on the next version

**Found by** a model that followed the leads of those testing the store and users' programs.

**How it showed.** Version 1's command waited behind another bundle's. Its turn came while the switch to version 2, which only added a file, was held by
strace. It ran on version 2 and succeeded for version 1, in 2 of 2 runs. Without the delay it did not, in 2 runs.

**Cause.** The store asked whether a command was running, but a command never asked whether a switch was. The proof before a run allows added
files, and the job stays current until version 2 is announced.

**Fix.** One lock, `HookHold`, is taken by both. Every change of `OUT/NAME` passes through it and says which version it has left there, so a
command starts neither during a switch nor after a later version has arrived. Reading showed two more forms, which have no tests. A run that
outlasted its 10 minutes counted although such an update had gone in meanwhile. And the files of a command that had outlived its peer
were held only once the store was already at work.

**Test.** `test_a_command_runs_only_on_its_own_version` in `tests/system/test_hooks.py` fails without the fix. The first script passes.

**Cost.** A command waits for a switch of its own bundle to end.
