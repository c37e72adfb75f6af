# A run counted though its files were away

- **Found by** a model testing the earlier fixes.
- **How it showed.** A folder was in the wastebasket, or the drive was unmounted, while the command copied the bundle. The copy lacked files, and the fleet had a go.
- **Cause.** Only the files' own times were compared, and a move of a folder leaves them alone.
- **Fix.** The whole path of each signed entry is watched, from the root down. A move, a removal or another mount on it voids the run.
- **Test.** `tests/system/test_watched_hooks.py`, and `NorIfItsDriveWasAwayMeanwhile` in `tests/hooks/runner_test.cpp`.
- **Cost.** One more watch for each folder above the bundle. A command that itself unmounts and mounts the bundle's drive never counts.
- **What failed.** The peer's own word that the drive was away missed every absence between two of its looks.
- **Still open.** A mount that covers the files and is gone again between two looks is unseen, as `test_and_a_moment_under_another_mount` shows. No fix was tried: voiding a run for any change of mounts would fail every command that mounts a disk. By the code so is, before Linux 6.8, a bind mount that comes back as quickly under its old number.
