# `--exclude` left nothing out if the folder was a link

**Found by** a model testing the clients.

**How it showed.** `publish cur/. --exclude cur/secret` gave a warning, and sent the folder to the fleet.

**Cause.** The pattern's text was compared with six spellings of the path.

**Fix.** The pattern's own path is followed, from the top and from the current folder, and is placed in the bundle by device and inode. A pattern that leaves nothing out is refused if it only just misses something.

**Test.** `test_pattern_paths.py`.

**Cost.** A pattern that differs from a published name only in letter case now stops the command.

**What failed.** We thought of refusing every pattern that leaves nothing out. That would break each script that passes `'*.tmp'` in case.
