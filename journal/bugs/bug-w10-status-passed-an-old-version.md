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
- **The rest:** If the state folder's disk took nothing for those 2 s, a kill still forgot the version. Now the command
  that shows it first notes the head in shared memory, and later commands of that user add it until it is on record.
  At first that kept a thief's head for good, as a model testing it found. One of a replaced key no longer counts.
- **What would not do:** To hide such a version breaks the promise that a disk which takes no writes shows it, and passes
  the old one for even longer.
- **Restarts and other users:** The note in memory went with a restart, and root's was unknown to the peer's user. It now
  has a synced copy in `/var/tmp`, and both copies belong to the peer's user. The service no longer has `RemoveIPC`, which would delete one.
- **Still open:** If the disk under `/var/tmp` takes nothing either, both disks are after a restart byte for byte those of a peer that never heard of
  the version. `status` then says since when the machine has been out of touch. Only a third disk could help.
- **Not reproduced:** `complete` while `verify` fails on FUSE. They agreed in 12 cases on bindfs that refused, ignored
  or altered changes of mode, also at b96d476.
