# A restored laptop could not prove what was left of a version that it had begun to delete

**Found by** a model that checked recorded histories. After a restore and a withdrawal, the laptop kept its own untouched files, and prevented the go.

**Cause.** Small files share a segment, so once one has gone, only the hashes of their own parts can prove the rest. Those were only in the state folder,
which a restore sets back. Files went too soon in three ways:

- The peer was stopped while it deleted a tree that only the drive described.
- The state folder was from before a revocation, so the description did not count yet. The tree was pruned with no index, which removed its shared files.
- The restored ledger was from before that version's index had come, and it hid the description. That had the same effect.

**Fix.** If the state folder has no such hashes, the pruner notes them beside the tree before it deletes anything. A ledger with no index gives way to the description.
The second way was closed by the rule that a later tree with no record is left alone, which has its own entry.

**Tests.** `Withdrawing.EndsAfterAStopAmongFilesThatOnlyTheirDriveDescribes` and `Withdrawing.ALedgerWithNoIndexDoesNotHideTheDrivesDescription`.

**Cost.** About 32 bytes for each small file while such a tree is pruned. On a full disk the files go without that note, as before.

**Still open.** If the state folder is restored, or the card moves, when a tree is half deleted, its hashes are left behind, and the rest stays.
See `Withdrawing.DoesNotYetEndIfTheStateIsLostInMidDeletion`. Always noting them on the drive should mend that, at the cost of a sync for each tree.
