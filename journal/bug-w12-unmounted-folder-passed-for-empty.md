# An unmounted former output folder passed for empty

- **Found by:** a model testing the installer.
- **How it showed:** The verdict was WITHDRAWN with all files on that drive.
- **Cause:** Nothing told a folder that is away from one that was deleted.
- **Fix:** When `--out` changes, the peer notes where the last drive was mounted. A withdrawal is incomplete until it
  has once found that folder clear.
- **Test:** `test_hidden_leftovers.py`.
- **Cost:** A drive that is gone for good prevents a go until its note is removed.
- **Second fix:** The note has the drive's number, so another drive does not pass. FAT has none and gets a mark, so there
  a deleted folder prevents a go until the note is removed. `status` names the drive under a republished name too.
- **Still open:** A move made by an earlier release has no note. Nor has a drive that was swapped under the same `--out`
  (`test_open_installs.py`).
