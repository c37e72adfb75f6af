# A reader that came at the switch read without the old log

**Found by** a model that checked a record of programs' requests against the promises.

**How it showed.** A program had died and left a log in a folder bundle. A `mode=ro` connection that was made just before the exchange, and queried just after it,
returned half of a transaction, or missed committed rows.

**Cause.** The gate finds such a reader only after the move. Until it has moved back, the reader's path leads into the new tree, which has no log.

**Fix.** A log with content gets a stopper in the arriving tree before the move, as that of a bundle of one file does. The stopper is removed once the move has been kept.

**Test.** `test_a_reader_that_queries_just_after_the_exchange_does_not_do_without_the_old_log` in `tests/system/test_database_readers.py`. All four cases failed before.

**Cost.** Where such a log lies, a reader that connects during the switch gets an error. After a kill in it, every connection does until the peer runs.

**Not taken.** Stoppers in every move were [tried and undone](bug-01-rows-lost-across-a-switch.md#a-kill-in-the-exchange-and-databases-with-no-lease).
For the same reasons these displace no signed file, and one that cannot be made does not hold the update.

**Still open.** If the database's folder is withdrawn, or the new version lacks it, there is no place for a stopper, and SQLite takes a missing journal for none.
`test_open_switch.py` shows it.
