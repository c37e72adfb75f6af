# A bundle of one database was switched beside the old log when the disk refused a stopper

**Found by** a model checking a record of random requests. With two free inodes, a reader that connected during the switch got tables of both versions.

**Cause.** `keep_from_log` took every failure but a denial for a drive that has no links or no exchange.

**Fix.** A full disk, or an I/O error on a drive that has links, now makes the update wait.

**Test.** The last in `tests/system/test_stoppers_in_the_way.py`.
