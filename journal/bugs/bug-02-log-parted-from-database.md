# Bug 2: a database is parted from its log

**Found by** a model testing publishing (the date), one checking the code's assumptions (the super-journal), one testing the operator's tools (the kill,
the import and the encrypted database), and the stress test of [bug 1](bug-01-rows-lost-across-a-switch.md).

| How it showed | Cause | Fix |
|---|---|---|
| After a move with `tar`, the old log stayed beside the new file | An even second passed for the store's own date | The log's header decides |
| The same after a kill just after the exchange | A lone file and its log move in two steps | The log is copied first, and the copy goes with the old file |
| `import` said `complete` beside a log whose database had been moved away | Nobody looked again | No `complete` while such a log is there |
| Rows were lost just after a switch | The old file's companions were moved when a program had already made the new file's | They move while the gate stands. Later only a log with no writer does |
| Half of a commit to two databases was permanent in `_aside` | Each journal names the super-journal by its full path | The last 8 bytes of such a journal are cleared before the move, which makes it an ordinary hot one |
| An encrypted database lost a log that was begun after an update | Only the clear header counted | The gate holds the update, by companions or by name |
| Seed 435 of the fault suite: a lone file's log stayed, and `verify` passed | Its header had decayed | A `-wal` that the store has not dated counts too |
| `--exclude x.db` signed `x.db-wal` | Only logs of signed files were checked | `publish` refuses |

**Tests.** `tests/system/test_open_databases.py` and `tests/release/input_test.cpp`. The encrypted database there is random bytes of a page's size.

**Cost.** A lone database's switch needs room for a copy of its log. A commit that spans a database outside the bundle holds the switch until somebody opens both.

**Wrong guess.** That only a log with content had to move under the gate. An empty `-wal` belongs to a live connection just as much.

**Still open** (`test_open_installs.py`). With no links and no room for that copy, the switch waits. Without a copy the two files take two renames, and a kill can come
between them. If the database has gone first, the next program deletes the log, as `test_a_program_that_finds_the_log_without_its_file_destroys_no_row` shows. If the log
has, programs use the database without its committed rows. Either would trade the wait for a loss.
