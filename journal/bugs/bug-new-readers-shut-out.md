# Three ways in which readers were shut out of a public version

**Found by** a model testing the store's fixes. The first two came with the fix of bugs 37 and 38.

| How it showed | Cause | Fix |
|---|---|---|
| One private version removed the output folder's access list for good | The list that the peer had emptied passed for the owner's wish | The record keeps the public grants. Those made on a private version count only while the tree shows them |
| After `OUT` was renamed with a private version in it, all later ones were closed | No ledger named the tree, so the publisher's modes passed for the owner's | A tree is taken for the last complete version if a file of it bears one of that version's dates |
| The third version lost the group of a set-group-ID `OUT` | Closing `.kestrel` clears that bit, if the peer's user is no member | In such an `OUT` it is made closed |

**Tests.** `tests/system/test_access.py`, each seen failing.

**What failed.** Going by the recorded former place was a race, since a new version could overtake the move.

**Two more, fixed later.**

| How it showed | Cause | Fix |
|---|---|---|
| A file that first came in a private version never got the grants of `OUT` | Having no record looked like a list that the owner had removed | No record now means the list that `OUT` passes on, and a removed list is recorded |
| A `.kestrel` that an earlier release made lost the set-group-ID bit when it was closed | New trees inherited from `.kestrel`, not from `OUT` | Where the two differ, a tree's top is made in `OUT` and then moved |

The second fix also ends a leak that I found on the way: a default list that had been taken off `OUT` lived on in `.kestrel`, and went to every new file.
All three have tests in the same file, each seen failing.

**Cost.** Where the two folders differ, an empty `OUT/.kestrel@NAME` exists for a moment, and after a crash until the next tree is made.
