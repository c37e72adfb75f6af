# A second `key replace` was refused once the first had dropped every bundle

**Found by** a model testing the fix in bug-key-replace-took-its-own-records-for-the-fleets.md. No release had it.

**Cause.** Only heads that a peer had sent showed that the fleet's past was in reach, and no peer is asked for untrusted ones.

**Fix.** An answering machine's card that names a dropped bundle shows it too.

**Test.** `test_replacing_with_all_in_view.py::test_one_that_an_earlier_replacement_has_dropped_does`. No cost was seen.

**What remains.** A relay keeps no dropped heads. With only relays in reach, the command still needs `--drop '*'`.
