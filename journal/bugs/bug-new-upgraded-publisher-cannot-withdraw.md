# A publisher upgraded from 0.1.0 cannot withdraw on a full disk

**Found by** a model testing the operator's tools.

**How it showed.** After the upgrade it published the same files, its disk filled up, and `withdraw` failed.

**Cause.** Only a new version set room aside.

**Fix.** Publishing unchanged files does so too. A publisher that has not run `publish` since 0.1.0 still has none.

**Tests.** The last test of `tests/system/test_spare_room.py` fails without the fix. The script passes.

**Cost.** None beyond that of bug 53.
