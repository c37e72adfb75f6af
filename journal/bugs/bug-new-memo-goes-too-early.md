# A kill and then a power cut parted a log from its database in `_aside`

**Found by** `Repairs.SurviveAFaultAtEveryOperation`, once other changes had shifted the disk calls at which it strikes.

**How it showed.** The database was in `maps-1`, and its log in `maps-2`.

**Cause.** The peer was killed between the log's move and its sync. The next process found nothing left to move, and removed the memo that names the folder.
On a disk with no sync of the whole file system, a power cut then took the move back.

**Fix.** A process that finds such a memo syncs it and that folder's folders, before it uses or removes it.

**Wrong guess.** That the memo itself had missed its sync. Syncing it alone changed nothing.
