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

**Still open: a `chmod 600` right after a save.** It leaves the same inode, mode and date as a save under umask 077. Only its time of change is a millisecond later than the folder's, and a rename alone may give that too.
Taking every such file for a closing would bring this bug back, so nothing was changed.
