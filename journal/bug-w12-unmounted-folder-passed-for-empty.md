# An unmounted former output folder passed for empty

- **Found by:** a model testing the installer.
- **How it showed:** The verdict was WITHDRAWN with all files on that drive.
- **Cause:** Nothing told a folder that is away from one that was deleted.
- **Fix:** When `--out` changes, the peer notes where the last drive was mounted. A withdrawal is incomplete until it
  has once found that folder clear.
- **Test:** `test_hidden_leftovers.py`.
- **Cost:** A drive that is gone for good prevents a go until its note is removed.
- **Still open:** A move made by an earlier release has no note. Another drive at the same mount point passes for that one
  (`test_open_installs.py`).
