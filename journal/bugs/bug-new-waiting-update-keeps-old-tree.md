# An update that waited for a database kept another bundle from its room

**Found by** a model checking recorded histories. The other bundle stayed on a full disk, though it fitted without the replaced tree.

**Cause.** A blocked version did no pruning, and so never heard of the shortage.

**Fix.** It prunes while it waits for a program.

**Test.** `test_waits.py::test_an_update_that_waits_gives_its_old_tree_up_for_another_bundle`. No cost was seen.
