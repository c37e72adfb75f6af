# An encrypted database lost rows

**Found by** a model testing programs that use installed files.

**How it showed.** A SQLCipher connection spanned an update, committed and was killed. Its log went aside alone, and the
old file was deleted.

**Cause.** An idle encrypted database with an ordinary name looks like any file, so the gate let it pass and the pruner
sought no log for it.

**Fix.** The pruner seeks a later log for every file that consists of whole pages.

**Test.** In `tests/system/test_late_work.py`, seen to fail without the fix.

**Cost.** A few more calls of stat for such files. After a restart, one may be copied aside with a log that is not its
own.

**A second program** could still use the log up. With SQLCipher 3.4, an idle connection across an update and a second one after it lost the first's row.
The gate now also waits for a file that is open for writing, has at least two pages of 1,024 bytes, and begins with bytes that look random. That run then
lost nothing. A case in `test_open_databases.py` was seen to fail without it. Any other such file, like an encrypted container, now holds an update while
it is open. Two tests had used random bytes for an ordinary file, and now use other content.

## Linked between versions

**Found by** a model checking recorded histories. An unchanged SQLCipher file with an ordinary name had one inode in both trees. One program wrote it from the
old folder and another through `OUT/NAME`, each with its own log, and 40 of 140 rows were lost.

**Fix.** The pruner puts stoppers beside the old name of a linked file that looks encrypted, so a program there gets an error. Copying such files instead, as for
plain databases, would have cost room for any file of random bytes whose size is a multiple of 1,024.

**Test.** `test_an_unchanged_encrypted_database_gets_no_second_log_by_its_old_name`, which failed before.

**Later.** The stoppers went at the start of the pass that deletes the old tree, and the old name only after all its files had been read. They now go after it.
`test_an_encrypted_database_keeps_its_stoppers_until_its_old_name_has_gone` failed before.

**Still open.** The old name has no stoppers from the exchange until the pruner's first look, which a kill draws out. With SQLCipher, a program that then opened it from the
old folder lost its row to one that used `OUT/NAME`. `test_open_switch.py` shows the gap.

**Tried, and not kept.** The linker copied each file that looks encrypted. That closed the gap. But the same test of its bytes passes for a container or a compressed image, and
each update would then need room for a second copy of these, unchanged as they are. That can stop updates on a tight disk in plain use. Stoppers before the exchange would shut
programs out of the installed file, as in [bug 1](bug-01-rows-lost-across-a-switch.md#a-kill-in-the-exchange-and-databases-with-no-lease).
