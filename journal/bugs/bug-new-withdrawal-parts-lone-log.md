# A kill in a withdrawal parted a lone database from its log

**Found by** a model that checked a record of programs' requests against the promises.

**How it showed.** A program had died and left rows in the `-wal` of a bundle of one file. The peer was killed as it withdrew that bundle. The file then opened
without those rows. What was committed next was lost, since the stale log was laid over it in `_aside`.

**Cause.** The log left before the file, with no stopper in its place.

**Fix.** A copy of the log goes ahead, then the file, and the log itself last. A copy that a crash leaves ahead is never given to a file. A restart sends a log
after its file. A withdrawal that is undone brings the log back first.

**Test.** `test_a_kill_in_a_withdrawal_never_leaves_the_file_without_its_log` in `tests/system/test_lone_logs.py`. Two of its cases lost a row before.

**Cost.** Such a withdrawal writes a copy of the log, and after a crash that copy may go to `_aside` by itself.

**Wrong guess.** That a withdrawal needs no stopper, since no new file comes. This fix caused [three bugs](bug-new-withdrawal-leaves-lone-log-behind.md), and now serves only
drives that have no swap.
