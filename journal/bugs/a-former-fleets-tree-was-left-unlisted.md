# A user's file in a former fleet's tree was not listed

- **Found by** a model testing the fix for [an added key's trees](a-later-tree-was-pruned-before-its-key-was-heard.md).
- **How it showed.** A laptop with a fresh state folder joined a new fleet, whose numbers were lower. A user's file left `OUT/NAME` with no warning, and `status` did not list it as `kept`.
- **Cause.** That fix left alone every tree with no record and a higher number, even one that no key could ever explain.
- **Fix.** Such a tree is left alone only if its description was signed for this fleet.
- **Test.** `tests/system/test_travelling_drives.py`, `test_work_in_a_former_fleets_tree…`.
