# Bug 5: after a kill, the peer guessed whether the switch had happened

**Found by** models testing the store and the upgrade.

**How it showed.** After a kill just before the exchange, an edit of a file that both versions share made `status` call version 2
complete while `OUT/NAME` held version 1, and the download was thrown away. A staged tree of 0.1.0 that still lacked its
empty folders did the same. After a kill just after the exchange, renaming `OUT/NAME` made the peer write over an edit in the
old tree.

**Cause.** `has_switched` had two answers. It took any flaw in the staged tree for a switch, and a missing `OUT/NAME` for none.
It never looked at what `OUT/NAME` held.

**Fix.** `check_switch` holds both trees against the index, without the files that they share, and has three answers. Only a
tree with nobody's work in it goes on being staged. Only an `OUT/NAME` that is seen to hold the version is complete. In the
third case the version counts as installed and not complete, so the ordinary repair and the pruner deal with both trees.

**A second fault of the kind.** The new record of bug 4 shifted the simulated disk's draws, and `Repairs.SurviveAFaultAtEveryOperation`
failed. When the move's sync failed and the move back failed too, the ledger was saved as installed and complete. A power cut
then took the move back. Such a ledger is now saved as foretelling the switch.

**Tests.** `ProofOfASwitch.*` in `tests/store/proof_of_trees_test.cpp` kill the peer at each call around the switch.

**Cost.** While the ledger foretells a switch, `status` may read the changed files of both trees. It reads all of `OUT/NAME`
if the staged tree has gone and no file there has this version's own date. If the switch had not happened and a program has
written into the staged tree itself, the download is discarded and fetched again.

**Not done.** The review proposed staging afresh in the third case. That needs a new state of the ledger and room for another copy.
