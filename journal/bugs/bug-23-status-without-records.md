# Bug 23: status and verify call a bad copy good

**Found by** models testing the store, publishing and upgrades.

**How it showed.** On a disk that had turned read-only, `status` said `complete` beside a peer that had found the copy damaged. On a disk that was full at
the upgrade, or after a move with `rsync -S`, both commands missed a newer version. In a new fleet, `status` repeated the old fleet's records. On a publisher that could
not update `OUT/NAME`, `verify` passed while the peer ran (part of bug 21).

**Cause.** Bad news reached the commands only through the disk. `STATE/stuck` was taken to have its blocks if it had its size. The fleet was told from
the ledgers alone. A running peer was assumed to have recorded the pending copy.

**Fix.** `status`, `verify` and `export` first ask the running peer over the control socket, and `read_report` takes the worse of the two answers. The peer
rewrites `STATE/stuck` at each start. `status` takes the fleet from the key that the peer left in that file. A copy to `OUT` is pending until a ledger or the peer says otherwise.

**Tests.** `tests/system/test_answers.py`.

**Cost.** Two small syncs at each start. The commands wait 2 s for a frozen peer, and then go by the records.

**A wrong guess.** The first test of the sparse copy passed without the fix, since a peer also rewrites that file when it stops.

**Left.** What a peer could not record is gone once it stops. `status` then says that it speaks as of the last check, and `verify` reads the files. Only
the phases that mean a disk fault or a modified copy overrule the records: `checking` does not, or every start would make a sound copy incomplete for minutes.
