# Bug 1: committed SQLite rows are lost across an update or a repair

**Found by** the audit of the previous round, and widened by a model testing the known issues: one program that ends and starts again is enough.

**How it showed.** A connection was open while the trees were exchanged. Its later commits succeeded, and were in no sound database.

**Cause.** SQLite finds its log by path. The peer changed what the path meant, and could only try to mend that afterwards.

**Fix.** `store::Gate` surrounds the switch, its undoing and the withdrawal. [storage.md](../../docs/storage.md#the-gate) has the protocol. Bringing
back a half-moved tree needs no gate, since it restores the old meaning of a name that is missing. A held switch is an error of kind `busy`, so
`status`, the log and `import` needed nothing new. It is retried by a check of the one file that held it, with no syncs.

**Tests.** `tests/system/test_open_databases.py`. On 087e4df its stress lost rows within 15 switches. The two tests of the moment of the switch
pass on 087e4df, where the program is not delayed, so they were checked against a build that does not move back.

With `KESTREL_SWITCHES=600` it lost none of 19,732 rows in 2,400 switches (WAL, rollback, one file, overlay), nor any of 1,502 in 100 on bindfs, nor any of
26 in 33 without leases.

**Cost.** A program that keeps a database open for writing holds up the bundle. Each switch lists the installed tree, and reads the start of each file
whose size is a multiple of 512. A changed database adds 50 ms, and a removed one or one without a lease about half a second. A database in WAL mode
for which the peer has neither a lease nor the whole process table needs a restart of the machine for each update. The census has a new phase.

**What failed.**

- One try for a free moment, with the usual backoff, starved the update beside three programs that each committed 15 times a second. The barrier now
  waits briefly for a gap.
- Root is not always allowed to examine every process. The tests of the process table therefore run in a PID namespace.
- The first stress of 300 switches lost 2 of 2,266 rows of a bundle of one file. See [bug 2](bug-02-log-parted-from-database.md).

**Later.** See [the undone switch](bug-new-undone-switch.md) and [the restart](bug-new-restart-proves-nothing.md), which replace some of this.

**Left.**

- (Since fixed: see the last section.) Two programs open a changed database just before and just after the exchange, and the first keeps it for over 8 s. Neither direction is then safe.
  In a folder, the switch is now made with [stoppers](bug-new-relative-name.md) beside the new file, which stay until the old one is closed.
  `test_undone_switch.py` has the test, seen to fail without them. That leaves a bundle of one file, whose open log has the very name that a stopper
  would need, and drives with no links. `test_open_switch.py` shows the first by holding the peer in the exchange. With a rollback journal the trees stay
  moved back, and SQLite refuses the second program's writes.
- By reading, and not shown: an open that is held up in the kernel for longer than the grace and the sync; a kill of the peer while a program waits at
  the barrier; an idle encrypted database with an unusual name and no log; a connection that is made after the awaited restart and has read nothing;
  and a write to another file of the new tree in the moment before a move back, if the next tries fail too, since the staged tree's check then undoes it.

**What a model testing the store then found in the stoppers.** The peer said `complete`, ran the hook and gave 0 while they made the new database
unopenable. It now waits until the watcher has lifted them, which the test of two programs asserts and was seen to fail on. They also moved to
`_aside` with a changed staged database. They are now removed first, which `test_undone_switch.py` checks.

The same model lost rows in four more cases of two programs: an old version with a rollback journal whose programs or successor use WAL (two cases), a
new version with a signed `-wal`, and a peer that is killed during its 8 s. So the sentence above about rollback journals holds only if both versions
keep them. The first two are fixed: the gate now asks what mode either file has at that moment, and the test of two programs has that case, which
failed before. **The other two are open, and no fix was built.** Nor was one for a rollback journal that is in use at the end of the 8 s. A cure for all would be to switch with the new database
unopenable and put it in place afterwards, so that only one side of the switch can have a program. Every reader would then get an error for 50 ms in each update.

## Two programs, in every setting

**Cause.** The gate moved back and let the first program work, while only a lease kept the second from the wrong log. A kill ends a lease. And once the first
had begun its log, that could be in the stoppers' way.

**Fix.** When both trees' leases are broken, the switch stays, and the stoppers are placed before either program is let through. No log exists yet, so the
kind of journal no longer matters, and what protects the rows is on the disk. A stopper is a folder where it cannot be a link, and keeps a signed file of its name.

**Tests.** `tests/system/test_two_programs.py`: a folder, one file, a signed log, a rollback journal and exFAT, each with and without a kill. All ten failed before. The finder's script
loses no row in its five settings.

**Cost.** In that race the first program always gets an error, where it once got 8 s to finish. One test had asked that both succeed: see [changed-tests.md](../design/testing/changed-tests.md).

## A kill in the exchange, and databases with no lease

**Cause.** The stoppers came after the exchange, once the peer had seen a broken lease. A kill came between, and a database with no lease never got any.

**Tried, and undone.** Every move was made with the stoppers already in the tree that arrives. Where the old file's lease was unbroken as the move returned, they were
dropped at once, and a write lease on the new file made readers wait until then. That closed both gaps, except in a bundle of one file with leftover logs.

**What failed.** A fault while a stopper was made as a folder left its draft in a complete copy, as the fault suite showed. Drafts now count as stoppers.
The syncs for that showed an older race: a connection that found its `-wal` free and a folder for its `-shm` stayed read-only. The `-shm` is now freed first.

**Why it was undone.** A model testing the store found four new faults, three of them in plain use:

- Readers got "unable to open database file" in ordinary updates. No write lease can be had while another handle is open.
- On exFAT, making the stoppers took so long that a program which opened one database each second kept the update out.
- A bundle with a signed `-wal` was reported `complete` twice in each update, since that file was moved into a stopper.
- In such a bundle, a kill just before the exchange threw all saved progress away.

The old bug needs an open in the moment of the switch. With the code from before the attempt, 750 updates with a kill at a random time lost none of 92,502 rows.
`test_signed_logs.py` and the reader that connects just after the exchange, in `test_database_readers.py`, fail with stoppers in every move.

**Fix, at the second attempt.** The two gaps get different cures, so that a plain update writes nothing new.

- A lease belongs to the open file, not to the process. For the time of the move the peer forks an heir (`host/heir.cpp`), which keeps the leases if the peer
  dies, places the stoppers that the peer would have placed, and ends.
- Only a database with no lease gets its stoppers beforehand, and they displace nothing. If a signed file has the name of its `-wal`, the switch waits.

**Tests.** `test_two_programs.py`: a kill in the exchange for a folder, one file and a signed log, four settings with no lease, and the signed `-wal`. All eight failed before.

**Cost.** A fork in each switch of a bundle with a database. Where a database in WAL mode has no lease, a connection gets an error for about 0.1 s of each update.

A model testing the fix met that wait with 300 databases that had signed logs, under a limit of 1,024 open files. The wait stays, since the loss is worse. The peer now names the limit that would end it.

**Not taken.** A child that shares the table of descriptors would keep the peer's port and lock from a quick restart. Undoing the move instead of placing stoppers fails with two programs.

**Still open.** Peer and heir can be killed together in the millisecond of the exchange, while a program opens the database in it. Only something on the disk outlasts that, which
is the attempt that was undone. `test_open_switch.py` shows it.
