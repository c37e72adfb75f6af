# A high number hid a withdrawn tree

- **Found by** a model testing the operator's tools.
- **How it showed.** A laptop lost its state folder, and `only` had dropped its v4. A publisher that was behind withdrew the bundle as v2, and published v3. The laptop showed v4 under a go.
- **Cause.** A tree with no record counted as a later version if its number was above the floor. Since numbers can fall, that proves nothing.
- **Fix.** The signed head that lies beside the tree decides, where there is one.
- **Test.** `tests/system/test_travelling_drives.py`, `test_a_dropped_version_that_missed…`.
- **What remains.** By reading, a half-fetched tree with no record still goes by its number.
