# What the output folder passed on was taken for the owner's wish, and the other way round

**Found by** a model testing the upgrade and the tools. Several of these came with the fix in `bug-new-readers-shut-out.md`.

| How it showed | Cause |
|---|---|
| `other::---` in the default list of `OUT` was ignored, and umask 077 masked the list's grants | The mode came from the umask alone |
| A denial, a grant or a group that `OUT` got after the first version never reached the files | Their old list and group passed for a wish |
| A private version got the group that `OUT` used to pass on | The same |
| A denial was lost when the peer's own user saved over the file | Only another owner's file was distrusted |
| After the state folder was lost, a private bundle stayed closed for good and lost its grants | Only the ledger said that the tree was private |
| With a set-group-ID `OUT` and a default list, the group could not read | A chmod by one who is no member clears that bit of a folder |
| The bundle `maps.new` opened after a withdrawal | Its record was the temporary file of that of `maps` |

**Cause.** The peer compared the installed tree with what `OUT` passes on today, and each difference needed a guess.

**Fix.** The record now says what the tree was given, and a wish is whatever differs from that (`src/store/permit.cpp`). A file that does not bear
the peer's date can close but never open. An entry whose folder has lost the set-group-ID bit is made in `OUT` and then moved. The record's name has an
ending. Every other file that is named after a bundle had one already, or an `@`, which no name has.

**Tests.** `tests/system/test_access.py` has a test for each row. `tests/store/permit_test.cpp` runs 20,000 random histories for each of five
properties against a model of the kernel's check, and `tests/system/test_access_histories.py` runs twelve against the kernel.
The model found that a grant could come back to a closed entry if `OUT` dropped it and passed it on again.

**Cost.** Every bundle has a small record in the state folder, written when its first download begins. Each entry's access list is read once more
before a switch. An entry with an access list is made closed and opened afterwards.

**What I decided against.** The kernel ignores the umask where a folder has a default list. Doing so too would have opened bundles to
other users under umask 027, since `setfacl -d` copies `other::r-x` from the folder. So the umask binds all whom the list does not name.

**What failed.** Distrusting every undated file would have ignored the owner's grants on a whole tree of 0.1.0, so the record says how old such a tree is.
Writing the first record at the switch cost three more syncs after the last segment. Linux skips an access list whose mask is
empty, so a denial on a file of mode 0404 does nothing: such a file now gets a mask and an empty rule for its group.
