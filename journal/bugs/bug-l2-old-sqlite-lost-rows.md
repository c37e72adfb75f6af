# SQLite before 3.39 lost rows

- **Found by:** a model reading the project's own records.
- **How it showed:** With 3.38.5, a program had an empty file open across an update. It then deleted the log of the next
  version's database, with a committed row.
- **Cause:** An empty file held an update only if it had a database's name.
- **Fix:** It also does if it has a writer and the next version has a file there. That run then lost nothing. Holding
  for every empty file was rejected, since locks and logs stay open for good.
- **Test:** `test_blank_databases.py` shows the wait.
- **Cost:** Such a file can hold an update.
- **Second fix:** A kill let in a program that waited at the old lease. A child now keeps the leases and puts the link
  back. Going back also stranded a writer of the new tree, so those wait at a lease too. See `test_switch_moment.py`.
  It costs a fork for each switch of a folder with a database.
- **Traced:** With four writers on 3.38.5 and the peer held around each exchange, 75 of 1,673 rows were still lost. Each
  mixed program had the new database and the old link. It had waited at the new tree's lease, and was let go when a later
  version replaced that tree, or the peer was killed. The kernel would also let it go after 45 s.
- **Third fix:** SQLite's own lock holds such a program, readers too, and a process of its own keeps that lock for as long
  as it is needed. The same run then lost none of 1,179 rows, and mixed nothing. The tests now make SQLite seek its log
  as the old one does.
- **Its cost:** A connection that was made in a switch which went back gets "database is locked" until that version is
  shown. If a later one overtakes it, that lasts until it is closed, whatever its SQLite. A peer that is not root reads
  each database in WAL mode once more.
- **Wrong turn:** The second fix let a switch stand if the program at the old database showed late. That program may
  have come by the link, so the rule has gone.
- **Regression, mended:** On tmpfs the lock's own handle passed for a writer, and the update waited for it.
- **Fourth fix:** The unit's `KillMode=mixed` killed that process whenever the peer ended. Now systemd signals only the peer, and a
  command of the unit kills all else that is left. `test_a_program_stays_locked_out_when_the_service_is_stopped` runs that command in a
  namespace. `systemd-analyze verify` accepts the unit, which has not been run under a booted systemd.
- **Still open** (`test_open_installs.py`): The lock ends with its process, as when the peer's container is stopped while both programs
  are still connected outside it. Only a name that is missing in every switch would need no process.

**Expected to fail:** `test_unseen_database_programs.py`, for a program at a share's server, and for one that has opened an empty file which the update lacks. That one cannot write, but deletes the log of a database that is made there later.
