# A switch that was moved back lost rows and edits, and never came

**Found by** a model testing the store's fixes. The gate of [bug 1](bug-01-rows-lost-across-a-switch.md) had brought it in.

**How it showed.** A program in `OUT/maps` opened a database by its relative name 30 times a second. The update never came, nearly all of
another program's rows were lost, and so were lines appended to a signed file.

**Cause.** The gate took any open of an old database within 50 ms of the exchange for one that had been under way, and moved back. A working
folder follows the old tree, so that happened at every try. The last try let a program through to a new database that was staged again. What
had been written to the new tree counted as damage.

**Fix.** The gate moves back at most twice for opens that show late. It goes forward at its last try if a program waits for a new database.
While the ledger foretells a switch, `TreeWriter` sets a file aside before it writes it, if a program has changed it or is using it. `History`
gives such a tree to the pruner, unless it is shown to hold nobody's work.

**Tests.** `tests/system/test_undone_switch.py`. All three were seen failing. The forced last try has no test.

**Cost.** Beside such a program, `OUT/NAME` can still go forth and back twice, within about 0.2 s. After those two, an open by the full path that
is held up in the kernel across the exchange is not noticed. That was not shown. A tree that goes to the pruner has no record, so signed
files of it can reach `_aside`.

**What failed.** The sweep deleted the tree that it had just handed over, since it had listed the replaced trees before. A `Result` of an
`optional`, compared with an empty `optional`, was always unequal, so sound files went aside after power cuts. I first blamed lost dates.

**By reading only.** A database in an added folder that the peer cannot list is not guarded. The new tree has no such folder, so its program
should get errors, and not another file's log.
