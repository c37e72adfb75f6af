# A copied state folder repeated a command after the upgrade

**Found by** a model that added a state folder of 087e4df to `tests/system/states/`.

**How it showed.** `--on-complete` ran once more for a version for which it had succeeded, if the state folder was copied or restored
between that build's last run and the upgrade.

**Cause.** 0.1.0 and 087e4df wrote the same record, but 0.1.0 wrote it after a failure too. `HookRecords::upgrade` told them apart by
whether the record was younger than the birth of `STATE/stuck`. A copy gives that file a new birth, so the success was doubted.

**Fix.** A record also counts if it is younger than the last change of `STATE/stuck`, or of an identity in the second format. 0.1.0
wrote neither, and archives and `cp -a` keep those dates.

**What no fix can tell.** A folder that 0.1.0 began keeps its identity, and a copy may lose all dates. It can then be the same, byte
for byte, after a failure and after a success. The command runs once more, as the changelog's upgrade step says.

**Test.** `test_a_stored_state_folder_is_opened_whole_and_finished` in `tests/system/test_formats.py`, which no longer dates the record anew.
