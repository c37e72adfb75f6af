# The switch overwrote a file that a program had just saved

**Found by** a model that checked a record of requests. The bundle was one file. A program saved it as vim does: it renamed the file away, and made
a new one. After some 20 versions a save was gone, with no fault and no word in the log.

**Cause.** The peer saw that `OUT/NAME` was free, and then called `rename`, which replaces whatever has taken the name since. A first
installation had the same gap, and so had every move that puts a file back.

**Fix.** These moves use `RENAME_NOREPLACE`. If the name is taken, the peer tries again, and sets that file aside. A separate look before one
of the moves is deleted.

**Left.** NFS and the FUSE drivers of exFAT and NTFS refuse that flag. The peer then looks and renames, as before. A hard link would
refuse a taken name too, but exFAT has none, and a kill before the unlinking would leave the installed file under the staged name as well.
That was not tried.

**Test.** `tests/system/test_taken_name.py`, which failed before, and is expected to fail on exFAT. The finder's script lost no save in 197 versions.
Three tests that draw out each `rename` now draw out `renameat2` too. Without that, an expected failure passed.
