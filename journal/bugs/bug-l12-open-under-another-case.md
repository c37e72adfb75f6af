# A file was deleted while it was open under another letter case

- **Found by:** a model testing writers and databases.
- **How it showed:** On exfat-fuse an update deleted `Log.csv`, which was open as `log.csv`.
- **Cause:** FUSE has an inode for each spelling, and so a lease for each.
- **Fix:** There the process table is asked too, for handles and mappings of that name whose path is not spelt as the
  folders list it.
- **Test:** `test_other_spellings.py`.
- **Cost:** Readings of the process table on such drives.
- **Wrong turns:** The peer's own looks kept the kernel's cached size fresh, so readers missed the write for a second.
  Mappings were left out at first.
- **Still open** (`test_open_blind_spots.py`): A peer that is not root cannot see other users' handles.
