# Bug 20: nothing watched the installed version while a newer one was pending

**Found by** a model testing random histories. An overwritten and a deleted file went unnoticed for as long as the update lasted, and
the fleet's view called the copy verified.

**Cause.** Only the target had a watcher and a patrol.

**Fix.** `store::Sentry` watches the older version, and tells the log, the ledger and the Node. If the newer version has starved and a
neighbour has the older one whole, that becomes the target again until it is repaired, for at most ten minutes at a time. So one name never
has two installers.

**Cost.** An update that takes over 2 s has the installed version read once more, mostly while the disk is otherwise idle. An older version
that is served in place is not watched, so the fleet's view no longer lists it as verified.

**Tests.** The two `test_the_installed_version_is_...` in `tests/system/test_read_copy.py`. Each failed without its part of the fix.

**Damage also waited for an update that could be had,** however slow that was. Now the repair goes first if it is under a quarter of what the
update still has to fetch. It ends as soon as it is stuck, and the next may begin after a minute, or four times as long as the last one took.
The update pauses meanwhile, and its unsaved packets of up to 3 s are fetched again. Tests: the first two in `tests/system/test_waits.py`.

**A wrong mode or a database's log alone still waited,** since the Node looked only for lost segments. The `Sentry` now also says when
every byte has passed and a fault remains. That counts as damage of one segment, and needs no neighbour. It is said only after the reading,
or a deleted tree would pass for a small repair. A program that holds such a repair up costs the update one short pause a minute.
Tests: `test_a_wrong_mode_is_put_right_...` and `test_a_log_that_a_program_left_...` in `test_waits.py`. Both failed before.

These two changes [harmed the update](bug-new-repair-harms-update.md) in three ways, which are fixed.
