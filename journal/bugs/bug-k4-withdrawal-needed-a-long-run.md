# A withdrawal never ended in short runs

- **Found by:** the fault suite, in 2 of 200 seeds.
- **How it showed:** The withdrawn files stayed, and no later version was installed.
- **Cause:** The pruner read everything before it deleted anything.
- **Fix:** In a withdrawal it deletes files as they pass, and bookmarks those that cannot go yet.
- **Test:** `broken_runs_test.cpp`.
- **Cost:** For those files, times stand in for a reading. A write to one between two runs whose times a power cut
  loses would be deleted.
- **Wrong turns:** The bookmark widened [another bug](bug-found-pruner-overtook-a-write.md). With only the file in hand
  bookmarked, 9 of 250 fault seeds with short runs and edits still stalled. None does now.
- **Still open:** Where there is no bookmark, as on FAT, the largest file must fit one run.
