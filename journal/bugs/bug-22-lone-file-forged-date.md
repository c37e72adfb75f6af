# Bug 22, in part: a write hid in the rename of a lone file

**Found by** a model that tried the entries of the earlier records.

**How it showed.** A program wrote to a bundle of one file as soon as it appeared, and put the date back. The peer said `complete`, and went on
counting the copy until the patrol got there.

**Cause.** A rename moves a file's time of change, so the peer took whatever time it found afterwards for its own doing.

**Fix.** A barrier keeps writers out from before the rename until a tick of the clock after the peer has noted the new time. If the file system
has no such barrier or only coarse dates, the file is read again before `complete`. Always reading it again would have cost
minutes for a large file.

**Test.** The last test of `tests/system/test_proof.py`.

**Cost.** 20 ms for each install of a lone file, and a second reading of it on FAT and on most FUSE mounts and shares.

**What went wrong on the way.** Asking for the file's writers on the barrier's own handle ended its lease. The stress test of databases showed that
as versions that never became complete.
