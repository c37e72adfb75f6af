# Bug 60: a hook's work is lost on a failing disk, and the fleet says GO

**Found by** a model testing the program's assumptions about its system.

**How it showed.** A command copied the bundle to a disk that failed its writes. The copy was lost, and the run counted.

**Cause.** The results of `syncfs` and `fsync` were dropped.

**Fix.** A failed sync fails the run. That first fix was not enough: the script still got its GO, since ext4 shut the disk down,
the third run's command ignored its own error, and a disk that took no writes before a run was skipped. Now a disk that has failed
a sync fails each run while it stays mounted and shut down. Only the running peer remembered that, so a restart still gave the
GO, as a model testing users' programs showed. A peer that repeats another's run in the same boot now holds every disk that has
shut down against it.

**Tests.** In `tests/system/test_hooks.py`, `test_work_that_a_failing_disk_has_lost_does_not_count` fails on 087e4df, and
`test_a_repeat_on_the_disk_that_has_shut_down_does_not_count` fails with only the first fix, and with two starts without the last. The script passes.

**Cost.** A failing disk that the command never used also holds up the go, until it is unmounted. The log names it.

**A stall that the last fix caused.** It could not tell a disk that has shut down from one that was remounted read-only while it has a second,
writable mount. A model testing the go showed that a hook which had failed before a restart then never counted. The peer no longer guesses:
`hooks/syncs` records which disks have failed a sync since the machine started. A read-only disk is held against a run only if it is on that
record, or if the kernel itself says that it has shut down. `test_a_repeat_counts_beside_a_disk_that_was_made_read_only` fails without this.
`test_a_disk_that_failed_an_earlier_peer_is_remembered_though_it_only_shows_as_read_only` covers the record.
