# `status` passed an old version after a kill

- **Found by:** a model reading the project's own records.
- **How it showed:** A peer that was killed after `status` had shown a version, and before it had recorded it, showed the
  old one as complete again.
- **Cause:** `status` also told what the peer had only in memory. Only the bundle's own job recorded a head, and a slow or
  absent output drive can hold that up for long.
- **Fix:** A head that has no ledger after half a second goes on the list of stuck versions, by another job. `status`,
  `verify` and `export` wait up to 2 s for one of the two records before they show a version.
- **Test:** `tests/system/test_heard_versions.py`.
- **Cost:** That wait. Listing every head at once would have cost each update four more syncs.
- **Left:** If the state folder's disk takes nothing for those 2 s, the version is shown all the same, and a kill then
  forgets it. Hiding it would pass the old one for even longer.
- **Not reproduced:** `complete` while `verify` fails on FUSE. They agreed in 12 cases on bindfs that refused, ignored
  or altered changes of mode, also at b96d476.
