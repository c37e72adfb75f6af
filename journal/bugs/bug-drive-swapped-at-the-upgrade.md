# A withdrawal forgot a drive that was swapped at the upgrade

- **Found by:** a model mending [the same for other swaps](bug-w12-unmounted-folder-passed-for-empty.md).
- **How it showed:** The withdrawal counted as complete with all files on the drive that the earlier release had used.
- **Cause:** A swap was known only by a change of the drive's number, and earlier releases recorded none.
- **Fix:** With no number on record, a drive that has none of the installed trees is another one. The note lists those trees, and
  the first new drive that has one is taken for it. The same rule sees a drive that is mounted over an output folder of the system's disk.
- **Test:** `test_former_folders.py`, also with a drive that stays and one that comes back.
- **Cost:** If the whole output folder was wiped just then, a withdrawal gets no go until the note is removed. So it is if every
  bundle is a real folder or file without the dates on record, as 0.1.0 left them on exFAT through FUSE.
- **What no release can know:** that an earlier one had filled two drives in turn. It kept nothing about the first.
