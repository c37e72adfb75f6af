# Two faults of a withdrawal beside another version

**Found by** a model that ran the fault suite with only updates, withdrawals, programs that write, kills, power cuts and disk faults, in seeds 196 and 451.
Neither has been shown on the real program.

| How it showed | Cause | Fix |
|---|---|---|
| With no leases, a version was complete with three stoppers beside its database, until the next survey | The gate that removed a withdrawn version took the staged tree of the next one for arriving | That gate is given a name that nothing has |
| On a failing disk, `status` went back to an earlier version than the peer had reported | The unfinished version was dropped while neither the withdrawal's ledger nor the list of what is stuck could be written | No version is dropped until its successor is on that list. A full disk is excused, since the drop is what makes room |

**Cost.** A withdrawal that has an unfinished version to drop waits while the state folder's disk gives I/O errors.

**Tests.** `tests/store/withdrawal_test.cpp`. Both failed before, and both seeds pass.
