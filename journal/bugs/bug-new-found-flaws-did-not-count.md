# What a reading had found did not count

**Found by** a model testing the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| A hook failed, a byte decayed, and the retry installed the wrong bytes and gave a go | The proof from before the first try was kept while the files' times stayed the same | Each try reads every byte |
| `verify` failed on decay beside a running peer, and the fleet said GO for up to a day | Nothing told the peer | `verify` and the hook's check send it the failed segments, which it reads again |
| `verify` gave 0 with withdrawn files back from a backup, and the peer stopped | It trusted the record of their removal | It uses the peer's own test for a withdrawn copy |
| `verify` gave 0 on a publisher that had lost its state, with the old version in `OUT/NAME` | Only a record could name the output folder | It reads what has the name in its `--out` |

**Tests.** `tests/system/test_found_flaws.py`. All four failed before.

**Cost.** A hook that keeps failing has its bundle read at each try, which comes to once in 15 minutes. The control socket has a new request.

**Left.** `status` has no `--out` and reads no files. With the peer stopped it repeats the last check in the last two cases, and says so.

**Later.** A model that checked a record of requests saw `status` go back to "version 1 complete", and `verify` give 0, between the making of version 2's folder and its first ledger.
Such a folder was neither a record nor damage, and the running peer's word for it was dropped. It now counts as no folder. `Reports.ThePeersWordCountsWhileItsVersionHasAFolderAndNoLedger` failed before. A system test passed without the fix, since the held sync soon became a fault.
