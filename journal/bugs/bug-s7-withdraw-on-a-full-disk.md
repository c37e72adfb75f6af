# `withdraw` failed on a disk that had filled before any room was set aside

**Found by** an earlier test, which was expected to fail.

**How it showed.** A small bundle could not be withdrawn.

**Cause.** The withdrawal needs three blocks, and the bundle's memo gave one.

**Fix.** As a last resort, it first removes the records of the versions that it is about to withdraw. If it still fails, the record of the last publication prevents a go, and gives the next try its number.

**Test.** `test_a_small_bundle_can_be_withdrawn_though_no_room_was_set_aside`.

**Cost.** After such a failure, that machine no longer serves the bundle.

**What failed.** Removing only the index gave two blocks. Beside a running peer, removing the records gave too little, since it has the ledger open. So that file is emptied too:
`test_a_small_bundle_is_withdrawn_from_a_full_disk_beside_a_peer`.
At first it was emptied before its removal was durable, and a power cut brought back an empty ledger. The mixed fault seeds 14 and 582 showed that.

**That cost was a loss**, as fault seed 5046 showed with `--only withdraw,twin_heads,orphan_head,full_disk`. Now all spares and memos go first. The snapshots and records
go only if both of the publisher's folders then take a small file, which shows that removals give room there. `test_refused_withdrawals.py` failed without that.
So a withdrawal is now refused, with nothing lost, on a disk that has no free block, no spare and no memo.

**Still open.** Another program can take the room in the instant between the removal and the withdrawal. The second test there shows it. Putting the records back would need
that same room. Without the last resort, a small bundle with no spare could not be withdrawn from a full disk.
