# A bundle of one database met the wrong log

**Found by** a model that checked a record of programs' requests against the promises.

| How it showed | Cause | Fix |
|---|---|---|
| The peer was killed just after the exchange. A row that was committed to the new file while it was down was lost | At the start, any log with no writer was moved to the old file | A log moves only if it is just like the copy that was made before the switch |
| With no fault of the peer, a reader got rows of both versions | For 50 ms and a sync, the new file had the old log beside it, and the lease stops only writers | Just before the exchange, the log is swapped for a stopper in one step. It goes to the old file from there, or back |
| By a lead of the same model: the peer was held up in the switch for 45 s, and a row that was committed to the new file then was lost | The system had let that program through, and the peer took its log for the old file's | The gate asks whether its leases still stand |
| A viewer read half of a transaction after a repair, in a folder too | The move took the journal of a program that had died from the viewer's path | The gate waits for the readers of a database with such a journal |

**Tests.** `tests/system/test_lone_logs.py` and the last test of `test_database_readers.py`. All failed before, except that of the undone switch, which guards the fix itself.

**Cost.** If a program has left a log with content beside such a bundle, connections get an error during the switch, and after a kill in it until the peer runs.
A viewer of a database with a half-done transaction holds up the repair. It can read nothing meanwhile anyway.

**What failed.** The first fix stopped only the log's index. A model testing it found a worse loss: a viewer opened the old log, got its error, and asked again later.
It had kept the log, and built the new file's index from it, so that another program's commit vanished. The test now asks again on the same connection, and failed with that fix.

A model testing the swap found that the log was put back after a kill even if the user had removed the database, or had removed the stopper and written on. It now goes back only over its
stopper, and else to `_aside` by itself, so its rows are then in no database. That model also found an older fault: a file that took a free name lay beside the log of one that had been removed. That log is now moved first.
With the state folder lost after such a kill, the log is still set aside with the wrong file as well as the right one. An earlier build deletes a log that is kept.

**Not taken.** Putting the log into a folder that is the stopper: that takes two renames each way, between which the old file has no log.

**Also.** Another bundle named `NAME-journal` was taken for a stray journal, and copied to `_aside`. A journal now counts only with its header.

## Later

| How it showed | Found by | Cause | Fix |
|---|---|---|---|
| On exFAT a reader got the new file with the old log | The author of the swap | The swap needs links and an exchange | There the name is free for a moment anyway. The log makes way for a stopper in that moment, and comes back before its file |
| After a kill, a writer applied the old journal to the new file | The same | SQLite takes a link that leads nowhere for no journal | A journal is swapped too, for a link to the workshop |
| A user removed the stopper after a kill, and the kept log's rows were in no database | A model testing the swap | The old file stayed stopped until the peer ran, and the log then went aside alone | The heir puts the log back at once. Failing that, it goes aside with a copy of its file, if that has not been written |
| With the state lost, or another `--out` in between, the log went aside with the new file | The same, and its fixer | Whatever had the staged name passed for the old file | The log's copy bears the date of its file |
| With the state lost, a later version or a withdrawal waited for good | A model testing the store | Only the kept log's own version looked for it | Each switch first ends the forgotten ones |

**Tests.** `tests/system/test_lone_logs.py`. Each row has a case that failed before.

**Cost.** A connection also gets an error during such a switch on exFAT, and with a journal. On exFAT the name is then missing for one more sync.

**Not taken.** A copy of the database before each swap. It would be made while programs wait, after any death of a program, and a full disk would leave the gap as it is.
Taking the old file away first, on every drive: a program would make an empty database under the free name.

**Still open.** Peer and heir both end between the swap and the exchange, the user removes the stopper, and a program then writes the file itself. The pages that the log
builds on are gone by then. `test_open_switch.py` shows it. And where the state is lost, the new file may still get a copy of the log, in a folder named `with-later-log`.
