# `verify` and `export` passed an old version beside a newer one

**Found by** a model testing backups, restores and sticks. After a restore of the state folder both gave 0 for version 1, while programs read version 2. The project already knew that `status` did so over an adopted folder.

**Cause.** Only `status` compared the records with the drive, by a rule of its own that left out adopted folders.

**Fix.** All ask `check_shows`. We also found that both commands passed over a bundle that only the drive knew. It now fails them.

**Test.** `tests/system/test_travelling_drives.py`, `test_no_command_passes…` and `test_nor_passes_over…`.

**Still so.** A real folder of 0.2.0 or earlier has no name or note that tells its version. `status` reads no file, and so goes by dates there.
