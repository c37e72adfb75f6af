# A run counted though its files were away

- **Found by** a model testing the earlier fixes.
- **How it showed.** A folder was in the wastebasket, or the drive was unmounted, while the command copied the bundle. The copy lacked files, and the fleet had a go.
- **Cause.** Only the files' own times were compared, and a move of a folder leaves them alone.
- **Fix.** The whole path of each signed entry is watched, from the root down. A move, a removal or another mount on it voids the run.
- **Test.** `tests/system/test_watched_hooks.py`, and `NorIfItsDriveWasAwayMeanwhile` in `tests/hooks/runner_test.cpp`.
- **Cost.** One more watch for each folder above the bundle. A command that itself unmounts and mounts the bundle's drive never counts.
- **What failed.** The peer's own word that the drive was away missed every absence between two of its looks.
- **It left** [a mount that covers the files for a moment](bug-new-hook-counted-under-another-mount.md).
