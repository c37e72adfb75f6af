# Three races with a user's save or rename

- **Found by:** a model reading the project's own records.
- **How it showed:** A file that is saved just as the new version takes its name is replaced, where there are no links.
  A signed file that is moved out of the previous version is still the installed one. A lone file that is saved after a
  power cut can get the old log.
- **Cause:** Those file systems cannot refuse a taken name. Unchanged files are hard links. No call moves two files.
- **Fix:** None. The first needs a call that FUSE's exFAT lacks. The second needs a whole copy for each update, and
  loses no edit. The third befalls any file that is saved over a database with a log.
- **Test:** `test_open_installs.py` has the first two, expected to fail.
