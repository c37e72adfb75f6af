# A go beside a cloned standby whose publication was ignored

A model testing the operator's tools restored a standby from the publisher's backup, with its `identity`, and ran both. The
standby published a version 2 while the fleet had a version 3. The standby's own log and `status` said that this was ignored.
The page and `kestrel fleet` said GO.

**Cause.** A row belongs to a key. Both cards reached the watcher, and each roll call let the other one win. So the verdict changed every
few seconds, and `--wait` ended at the first go. We had guessed that the original always won, and that a fix needed a new field in the card.

**Fix.** The watcher judges every run that its tree has now, and shows the worst as that key's row. They count once, since the run before a
restart can stay in a branch for 6 s and looks just the same. A card that names the other run proves nothing, for a standby may be cloned from a running original.

A clone that a branch loses may only be between two parents, so it stays for the 20 s after which any peer is silent. That holds only
if one roll call found both runs, and the remaining one does not name it. A first draft kept any run that had lately gone, which would have cost a
publisher that was just restored from a backup 20 s of its go. That cost was [later accepted](bug-new-go-beside-a-clone-that-fades.md).

**Not chosen.** A new key for a copied state folder: an image of the whole disk cannot be told from its original, and each restore would add a row.

**Tests.** `tests/system/test_twins.py`, whose first test fails without the fix, and two in `tests/census/card_test.cpp`.

**Cost.** If a peer is killed unfinished while someone watches, and is ready again at once, the go can wait up to 6 s for its old branch. No format changes.
