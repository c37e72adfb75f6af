# A lone database left its index or its journal behind

**Found by** a model testing bundles that are one SQLite database. The first two came with the [fix before](bug-new-withdrawal-leaves-lone-log-behind.md).

| How it showed | Cause | Fix |
|---|---|---|
| A reader was open, and a program connected just after a withdrawn file had left. Rows that were later committed to the file which it made were lost | The old `-shm` followed only if the name was still free, so the new file got it | The index follows while the log's stopper still stands, since none can be begun then |
| On a full XFS, or with no inode left, a withdrawal waited for room | Both the stopper and the log's copy need an inode | The log gets a second name in the workshop, which needs none. A program that makes the file anew deletes only the first |
| Another user's program died in a transaction, and the peer could not read its journal. The half-written file left without it, and the new one was `complete` beside it | "Denied" was taken for "no log" | A log that cannot be read counts. A withdrawal moves it, and an update or repair waits and names it |
| A reader of one version read what a writer logged for the next | An idle `-journal` kept all companions from moving | Only that name stays |
| In a sticky `OUT`, programs read the new file through another user's old log | The failed swap was ignored, as it must be on a drive with no links | If the drive has links, the update waits and names the log |

**Tests.** In `tests/system/test_lone_logs.py`, those from `test_a_file_that_is_made_anew_in_a_withdrawal_does_not_get_the_old_index` on. Each case failed before.

**Cost.** An update waits for a log that the peer may not read or move, even for an idle journal, since it cannot see that this is idle. After a crash in a withdrawal on a full
disk, the log's second name may go to `_aside` by itself.

**Not taken.** Moving the index before the file: after a kill the file would stay, and its reader and its next writer would have two indexes.
Moving the log first on a full disk, as an earlier build did: a kill then leaves the file without it.

**Still open.** On a full drive where the peer makes no hard links, as on exFAT and any FUSE, the withdrawal waits as before. `test_open_switch.py` shows that.
