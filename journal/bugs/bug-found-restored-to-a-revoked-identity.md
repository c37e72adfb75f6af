# A laptop that was restored to its revoked identity gave a go

**Found by** models testing the clients and the operator's tools, after one testing enrolment had suspected it.

**How it showed.** It had been revoked, enrolled again and updated. After the restore it was on and held the old version, but its newer identity still counted.

**Cause.** A revoked machine left no card, so nothing showed that it had been on since.

**Fix.** It leaves its card, as a waiting machine does. A member that is off does not count once a revoked machine with its name has called after it.

**Test.** `test_a_laptop_that_is_restored_to_its_revoked_identity_ends_the_go`.

**Cost.** A stolen laptop that calls keeps a spare with its name from counting while that is off. Nothing tells the two cases apart.

**What failed.** We first compared the two ages exactly, but they travel in whole seconds, so a quick restore was missed.
