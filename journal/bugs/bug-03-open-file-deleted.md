# Bug 3: a file that is open or mapped is deleted

**Found by** a model testing the store, first with a random workload.

**How it showed.** On ntfs-3g, bindfs and overlays, what a program wrote and synced two updates after it had opened the file was in no file.

**Cause.** A granted lease was believed everywhere. FUSE drivers give each name of a hard link an inode of its own, and a mapping on an overlay holds
only the file beneath.

**Fix.** `host/writers.cpp` lists the file systems on which a lease sees every writer. FUSE counts only on a block device, for a file with one name.
An overlay counts together with the whole process table. Everywhere else the answer is `unknown`, unless that table shows a writer. No hard links
are made on FUSE. Deleting needs `none`. Linking and setting aside still go ahead on `unknown`, since neither loses a later write.

**Tests.** `tests/system/test_hidden_writers.py`.

**Cost.** On FUSE an update needs room for a second copy. On FUSE without a block device, and on an overlay with processes that the peer may not
examine, replaced files stay until the machine restarts. Each switch passes over all such trees again, so with 200 of them an update took 2 s.

**Wrong guess.** The first test for NTFS passed without the fix, since it found the write in the driver's `.fuse_hidden` file.
