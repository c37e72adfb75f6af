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
- **Also:** That second step came with no sync between. A sweep of power cuts once lost a save there, probably since the new
  link was kept and the move was not. A file that comes out of the name is now synced first.
- **Still open** (`test_open_installs.py`): the save with no links, the move from another folder with no exchange, the
  missing link, and the edit by another name.
- **Tried for the saves:** A prototype had the kernel signal each new name in the folder, and the signal cancelled the rename.
  Against a thread that aimed at that moment on FUSE's exFAT, it lost 147 of 1,500 files, and 177 without the signal. The race
  lies inside the call.
- **Why nothing else will do:** On those file systems only `rename` can give a name that is taken, or on exFAT any name, to
  a whole file, and it replaces what is there. So either that risk stays, or the name is missing or shows part of a file.
- **Tried for the edit:** With hard links refused, its test passes. Every update then needs room for a whole second copy, so
  a laptop with room for one would never get another version. That was judged worse, since the edit is kept, ends
  `complete` within seconds, and is repaired.
- **A second name would not do:** `link` before the rename keeps only what had the name at the time of `link`. The gap between the two calls is the same race.
