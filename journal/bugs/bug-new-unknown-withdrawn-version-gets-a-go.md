# A withdrawn version that the machine never had got a go

**Found by** a model testing the operator's tools. Version 1 was copied to `OUT/NAME` on a laptop that had only had version 2, after the withdrawal.
It stayed, and the laptop counted as ready. So did a seed there that 087e4df had passed over when it marked the withdrawal as carried out.

**Cause.** Whatever matched no remembered version was taken for the user's own.

**Fix.** That follows only if the machine remembers every version before the withdrawal. Otherwise the files stay, since they may be the user's, and the
peer and `verify` say that the withdrawal is not complete, and why. A tree with no bytes passes, as does one that holds the state folder.

**Not taken.** Moving the tree to `_aside` would bring back [an earlier bug](bug-new-withdrawal-carried-out-twice.md). A withdrawal's head has no room for the hashes of earlier versions.

**Tests.** `test_a_withdrawn_version_that_the_laptop_never_had_gets_no_go` and `test_a_seed_that_an_earlier_release_passed_over_is_not_called_gone`
in `tests/system/test_withdrawn.py`. Both fail without the fix.

**Cost.** On such a machine, a user's own files under that name prevent a go until they are renamed.

**A bug of this fix,** found by a model testing it: while such files blocked the withdrawal, nothing was pruned, so a withdrawn file that a program had held open
stayed on the disk. Pruning now goes on once the copy has left its name. `tests/system/test_withdrawn_leftovers.py` failed before.
That model also showed the cost to be wider: it applies after a gap in the numbers, a second withdrawal, or versions that an earlier release fetched.
