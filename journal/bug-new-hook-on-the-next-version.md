# A waiting hook can run on the next version

**Open. No fix has been tried.**

**Found by** a model that followed the leads of those testing the store and users' programs.

**How it shows.** Version 1's command waited behind another bundle's. Its turn came while the switch to version 2, which only added a file, was held by
strace. It ran on version 2 and succeeded for version 1, in 2 of 2 runs. Without the delay it did not, in 2 runs.

**Likely cause**, from reading. The proof before a run allows added files, and the job stays current until version 2 is announced.

**Test.** `test_a_command_runs_only_on_its_own_version`, which is expected to fail.
