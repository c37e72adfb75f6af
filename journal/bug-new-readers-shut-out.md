# Three ways in which readers were shut out of a public version

**Found by** a model testing the store's fixes. The first two came with the fix of bugs 37 and 38.

| How it showed | Cause | Fix |
|---|---|---|
| One private version removed the output folder's access list for good | The list that the peer had emptied passed for the owner's wish | The record keeps the public grants. Those made on a private version count only while the tree shows them |
| After `OUT` was renamed with a private version in it, all later ones were closed | No ledger named the tree, so the publisher's modes passed for the owner's | A tree is taken for the last complete version if a file of it bears one of that version's dates |
| The third version lost the group of a set-group-ID `OUT` | Closing `.kestrel` clears that bit, if the peer's user is no member | In such an `OUT` it is made closed |

**Tests.** `tests/system/test_access.py`, each seen failing.

**What failed.** Going by the recorded former place was a race, since a new version could overtake the move.

**Cost.** In a set-group-ID `OUT`, other users cannot enter `.kestrel` even before the first update.

**Left,** with expected failures there. A file that first came in a private version gets no grants from `OUT` later: its record looks like that
of a file whose list the owner removed. A `.kestrel` that an earlier release made, or that is older than the bit on `OUT`, still lacks or loses the bit.
`chmod 2700 OUT/.kestrel` by root, with the right group, should mend that.
