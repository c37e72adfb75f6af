# A save by rename closes the signed file

**Found by** a model testing programs that use installed files.

**Cause.** The mode of the program's own file is taken for the owner's wish.

**Not fixed.** While the peer is stopped, `chmod 600 FILE; sed -i s/a/b/ FILE` leaves a new inode with mode 0600 and the same owner. So does a
program that saves through `mkstemp`. The old inode is gone, and its mode with it. To open the signed file in the second case would let
in, in the first, those whom the owner has shut out. The same holds between two looks of a running peer. A second name for every installed
file would keep the old mode, but a database must never have one. So the file stays closed, and one `chmod` opens it for good.

A second look, with `bug-new-wish-or-heritage.md`, found no way either. Even a peer that saw every event could not tell a program's 0600 from
that of `install -m 600`, with which an owner closes a file on purpose. Release 087e4df kept the file closed too.

**Test.** An expected failure in `tests/system/test_open_replacing.py`.

**A `chmod 600` right after a save** was taken for the save's own mode if both came between two looks, so the repair opened the file. It leaves the same inode,
mode and date as a save under umask 077, but a later time of change than both the file's date and its folder's. That now counts as a closing, and
`test_closed_files.py` has the test. A copy that keeps an old date is left out, since `tar` and `cp -p` set the mode last. A program that renames its file
and sets a closed mode afterwards now closes the door.

**Still open.** A `chmod` within a tick of the clock, or one that another change in that folder follows before the next look, leaves no such trace.
