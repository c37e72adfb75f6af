# Bug 6: the peer deleted through a mount

**Found by** a model testing the store.

**How it showed.** A user's folder was bind-mounted inside `OUT/NAME`, and left with the replaced tree. The pruner deleted an edited
file from it, having compared the file with itself. With a mount on an empty folder it made a new, empty folder in `_aside`
every 8 s, and removed the user's empty folders.

**Cause.** Nothing looked for mounts. A bind mount keeps the device's number, so `move_tree` took its refusal for an overlay's,
and began to move it piece by piece.

**Fix.** `is_mount_point` asks `statx`, or the table of mounts before Linux 5.8. The pruner, `move_tree` and `remove_tree` stop at a
mount, which is named once. A move by pieces that fails takes its empty folders back. The comparison went with bug 4.

**Test.** `tests/system/test_mounts.py`. The path for old kernels has not been run.

**Cost.** One more call for each folder that is pruned. The tree that holds the mount is tried again every 10 minutes.
