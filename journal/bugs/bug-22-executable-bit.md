# Bug 22, in part: `complete` with a wrong executable bit

**Found by** a model testing the store, and one that tried the entries of the earlier records.

**How it showed.** After `chmod -R 755 OUT` every data file was executable, and the copy counted. On a FUSE mount that refuses `chmod`, a
program was installed as 0644 and counted. `verify` failed both.

**Cause.** An executable lock was taken as proof that the file system has no modes. And any FUSE or SMB mount was excused a program
that is not executable.

**Fix.** The peer first tries to clear the lock's bit, and believes it only if that fails. A program that cannot be made executable
is refused, with the way out, and one that has lost the bit is repaired.

**Tests.** The last two of `tests/system/test_access.py`.

**Cost.** A bundle with a program no longer installs on a FAT mount that shows no file as executable. `verify` had always failed it there.

**Wrong guess.** I first also asked for a kind of file system that may lack modes. The trial alone is enough, and an existing test needs that.
