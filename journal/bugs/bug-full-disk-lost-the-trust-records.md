# A full disk lost revocations and replacements, and kept a stick's withdrawal out

- **Found by** a model testing the operator's tools.
- **How it showed.** A publisher revoked a laptop on a full disk, made room, published and exported at once. The revoked laptop installed that version. A full laptop hid a thief's version,
  and showed it again after a restart. `import` gave 2 on a full disk and left withdrawn files, if the stick also had a setting.
- **Cause.** New trust records needed a new file. Without one they lived only in the peer's memory, and commands and later starts go by the disk.
- **Fix.** The peer and `import` set 512 KiB aside. Records that cannot be saved are written over it in place, and every reading merges it. A full disk now gives `import` exit code 1.
- **Test.** `tests/system/test_trust_on_full_disks.py`.
- **Cost.** 512 KiB for each state folder.
- **Still open.** There is no such room on a disk that has had under 8 MiB free at each start, and it holds no more than 512 KiB. Btrfs should need new blocks even for this. A `revoke` with no peer on its machine still only says that it is not on record.
- **Not chosen.** Having commands ask the running peer would have mended only the first case. A spare file that is deleted gives its room to whatever is filling the disk.
