# A withdrawal never ended in short runs

- **Found by:** the fault suite, in 2 of 200 seeds.
- **How it showed:** The withdrawn files stayed, and no later version was installed.
- **Cause:** The pruner read everything before it deleted anything.
- **Fix:** In a withdrawal it deletes files as they pass, and bookmarks the one in hand.
- **Test:** `broken_runs_test.cpp`.
- **Cost:** For that one file, times stand in for a reading. A write to it between two runs whose times a power cut
  loses would be deleted.
- **Wrong turns:** The bookmark widened [another bug](bug-found-pruner-overtook-a-write.md).
- **Still open:** Where there is no bookmark, as on FAT, the largest file must fit one run.
