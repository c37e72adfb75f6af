# A write just before a replaced file is removed is lost

**Found by** a model testing programs that use installed files.

**How it showed.** A program with a handle on the old folder opened a file while the peer was held in `unlink`. Its write went to a file with no name.

**Cause.** The pruner looked and then unlinked by name. A save by rename over a shared file or a link was lost in the same way.

**Fix.** `store::Disposal` takes a lease on each file, checks its times, and renames it into the workshop. After 20 ms, a file that a program has come
for, or that is not the one that was checked, gets its name back. Only the others are deleted. After a crash all get their names back, and are read again.

**Tests.** `tests/system/test_last_look.py`. All four were seen failing.

**Cost.** One rename for each file, and 20 ms for each 256 entries among which one has changed. A program that opens such a file waits that long.

**Left, by reading.** An open that the kernel holds up for over 20 ms between finding the file and reaching the lease. And on a disk with no room even
for a new name, the file is unlinked where it is, since nothing else could make room.

**Also.** `signed_files_in` in `test_withdrawn.py` failed once, when a folder went while it was being listed. It now walks with `os.walk`.
