# `--keep` hid the version that laptops still used

**Found by** a model testing the operator's tools. On a new publisher it kept only the newest, while a laptop was still fetching that.

**Cause.** Peers give out only the heads that stand, and a card has only the start of an id.

**Fix.** It also keeps the versions on cards that the kept head names as its own machine's ancestors. Keeping every earlier one would have kept a thief's. The token is bound to the name and
number, since a head's mark of an ancestor has only four bytes: a member with the stolen key who forges a match gains only a version below the kept one.

**Test.** `test_lasting_replacements.py::test_keep_covers_the_same_machines_earlier_version_that_a_laptop_uses`. No cost was seen.
