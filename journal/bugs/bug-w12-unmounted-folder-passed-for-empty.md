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
- **Third fix:** There is a note for each drive, not each folder, and the peer looks at the number whenever a drive comes. So
  one that is swapped under the same `--out` is noted too, with the versions that it can have. At its first start this
  release notes every folder that an earlier one has left. FAT, exFAT and NTFS are known by their serial number, so a
  folder that was deleted there holds nothing up. See `test_former_folders.py`.
- **Its cost:** A drive that has died, or a folder that an earlier release left and that was then deleted, prevents the go
  for a withdrawal until its note is removed. So does a deleted folder on a share. Nothing tells those from one in a drawer.
- **It left** [a swap at the upgrade](bug-drive-swapped-at-the-upgrade.md), [a drive of `import`'s](bug-drive-that-only-import-used.md),
  and [the files on a drive that comes back](bug-withdrawn-files-on-a-returned-drive.md).
