# A small trial let a wrong folder replace a whole bundle

**Found by** a model testing the operator's tools. After a trial of one file, a plain `publish` took every machine from 100 files to one.

**Cause.** The guard looked only at the newest version.

**Fix.** It looks at each standing version that the new one replaces, and at the one for all machines.

**Test.** `test_fleets_history.py`.
