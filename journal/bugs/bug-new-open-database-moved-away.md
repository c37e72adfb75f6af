# A database that its user moved while it was open

**Found by** a model that checked a record of programs' requests against the promises. **Narrowed, and still open.**

**How it showed.** An update waited for a program. The user renamed `OUT/NAME`, and the peer installed the new version. The program's next commit began a log beside the new file, and was lost.
With no peer, that commit gets an error.

**Cause.** The gate looks only at what has the name now.

**Fix.** While a database in WAL mode holds a switch, the gate keeps it open, and goes on waiting if it has been moved. The test is in `test_open_databases.py`, and failed before.

That test then failed once in a loaded run of all tests. The gate let go of the file before each new look, so a move during the look went unseen. It now keeps the file
until the look is over. `test_so_it_does_if_the_database_is_moved_just_as_the_peer_opens_it` failed in 6 of 6 runs before.

**Cost.** Moving the folder away no longer ends the wait. Closing the program does.

**Left.** A database that is moved while it holds nothing up, or while the peer is stopped. `test_open_switch.py` shows it. SQLite's manual counts renaming an open database among the ways to corrupt it.
The peer would need a handle on each installed database for as long as it runs. That was not built: it would spoil the write leases that show readers, and pin a drive that is pulled.
