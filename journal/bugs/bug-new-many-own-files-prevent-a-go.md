# Over 1,000 own files with withdrawn names and sizes prevented a go

**Found by** a model testing the store, in [the fix for edited backups](bug-new-edited-withdrawn-backup-gets-a-go.md).

**Cause.** The comparison ended after 1,000 files or 64 MiB, and that counted as a doubt. Every later try ended at the same place.

**Fix.** The limit holds only while a go stands and the top of the tree has changed. A look that reaches it ends the go. The next one goes on until
a file matches or all have been tried. So no go stands while a large new tree is being read. `verify` always tries all.

**Not taken.** Remembering which files differ would save reading, but dates can miss a change, and that would give a wrong go.

**Cost.** Up to a segment of each such file is read again each minute, in one step, for which a stop of the peer waits. A change deep in such a tree
is seen later by the length of that step.

**Still open.** A small file is known only by a check of 16 bits, so one in 65,536 matches by chance. The signed index has nothing longer for it.

**Tests.** `test_many_own_files_with_withdrawn_names_and_sizes_allow_a_go_unless_one_is_withdrawn` in `tests/system/test_open_leftovers.py`. Its case with no withdrawn
file fails without the fix. The test after it shows the chance match.
