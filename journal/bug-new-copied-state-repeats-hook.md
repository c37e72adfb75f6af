# A copied state folder repeats a command after the upgrade

**Open**, and no fix was attempted.

**Found by** a model that added a state folder of 087e4df to `tests/system/states/`.

**How it shows.** `--on-complete` runs once more for a version for which it had succeeded, if the state folder was copied or restored
between that build's last run and the upgrade.

**Cause.** 0.1.0 and 087e4df wrote the same record, but 0.1.0 wrote it after a failure too. `HookRecords::upgrade` tells them apart by
whether the record is younger than the birth of `STATE/stuck`. A copy gives that file a new birth, so the success is doubted. By reading,
so it is on a file system that keeps no dates of birth.

**Test.** An expected failure in `tests/system/test_open_upgrade.py`. `test_formats.py` dates the record anew, to stand for an upgrade in place.
