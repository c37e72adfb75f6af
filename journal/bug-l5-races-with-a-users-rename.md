# Three races with a user's save or rename

- **Found by:** a model reading the project's own records.
- **How it showed:** A file that is saved just as the new version takes its name is replaced, where there are no links.
  A signed file that is moved out of the previous version is still the installed one. A lone file that is saved after a
  power cut can get the old log.
- **Cause:** Those file systems cannot refuse a taken name. Unchanged files are hard links. No call moves two files.
- **Fix:** The old log is known by its copy, and is taken from a file that was saved since. The sweep of power cuts
  lost its exemption for that. With no exchange, a link that has a possible draft beside it is moved away, not replaced.
- **Test:** `test_parted_logs.py`, `test_switch_moment.py`, `every_call_test.cpp`.
- **Cost:** That link is missing between two calls, and after a kill there until the peer runs.
- **What failed:** Moving every such link away failed the sweeps that demand a whole version at every moment.
- **Still open** (`test_open_installs.py`): FUSE's exFAT can claim a name only by creating an empty file, which would show
  programs part of a version. And without reflinks, two whole trees in the room of one must share inodes, so an edit by
  one name shows by the other. No fix was built for either.
