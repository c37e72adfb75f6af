# A cut-off publisher's `revoke` and `key replace` gave 0

**Found by** a model testing the operator's tools. The replacement never asked about a colleague's version, and the fleet later hid that for good.

**Cause.** The machine's own peer counted as the fleet.

**Fix.** If a first contact is silent and no other machine answers, a decision gives 1, and `key replace` signs nothing.

**Test.** `test_lasting_replacements.py::test_a_publisher_that_is_cut_off_says_so_and_replaces_no_key`. A key can no longer be replaced out of everyone's reach.
