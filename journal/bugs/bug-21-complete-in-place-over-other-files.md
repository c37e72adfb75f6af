# Bug 21: a publisher or seed was complete while programs read something else

**Found by** models testing histories, upgrades, publishing and the store. `OUT/NAME` held an older version because it had been away at
the one look, or might not be replaced. Or a database in a seed had committed changes in its log.

**Cause.** The keeper looked once, and took a copy that is not allowed for one that is not needed. `Source` had its own survey, which
knew nothing of logs.

**Fix.** The keeper looks every 2 s. A copy that is needed and not allowed, or an output folder that cannot be looked at, is an obstacle:
the files are served and watched, but are not complete. `Source` uses `Watcher`, as installed copies do.

**Cost.** Such a publisher gives no go until the folder is moved. One whose output folder is away or hung is not complete meanwhile.

**Tests.** Three in `tests/system/test_read_copy.py`, which fail on 087e4df.

**Not chosen.** Letting the download fail with the refusal would have stopped the serving of a seed.
