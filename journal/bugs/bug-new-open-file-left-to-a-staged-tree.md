# A program's open file was left to a staged tree, and deleted with it

**Found by** a model checking the changed tests. The mutant `writer-check` had survived `scripts/teeth`, so it ran
`kestrel-faults --only program_writes,update`, and the sound source failed seeds 6 and 227 of 420.

**How it showed.** It needs a disk with hard links whose writers cannot be seen, such as NFS. A program has an installed file open, and an unfinished
version has linked that file. The program writes, and the peer repairs or updates the copy. What the program writes after that is in no file.
The real program showed it too, with the file system's kind faked as NFS, the writer outside the peer's PID namespace, and a second update that
overtook the first. On ext4 the same steps lost nothing. It was not tried on a real share.

**Cause.** Nothing may reach `_aside` as a link to a tree in use, so a copy went there. The file that the program held then had only its name in the
staged tree, and such a tree is removed unread.

**Fix.** `Parting` refuses such a file while a staged tree shares it. It stays in the replaced tree, and moves to `_aside` itself once that link has gone.

**Cost.** On such disks an edited file can reach `_aside` only after the update has ended. The log names it meanwhile.

**Test.** `ReplacedTrees.WithoutLeasesNeverLeaveAProgramsFileToAStagedTreeAlone` loses the write without the fix. With it, 840 seeds of those two situations pass, and so does the real trial.

**Not taken.** Linking only where writers can be seen cured the seeds too, but costs every update on a share a whole copy. Keeping every shared file until a
reboot did as well, but would hold back most edits on an overlay. A first real trial, with one update, lost nothing.
