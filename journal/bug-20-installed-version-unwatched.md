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

**What remains.** While the newer version has a holder, damage is reported but waits for the update, however slow that is. A wrong mode or
a database's log alone waits for it too. `tests/system/test_open_places.py` shows it.
