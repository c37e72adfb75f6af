# A restored laptop traded the new key's version for a thief's

**Found by** a model testing the operator's tools. Its state folder was restored or lost, and the old key's version had a higher number.

**Cause.** The store compared numbers before it looked at the basis of the head on the drive.

**Fix.** A version waits while the drive shows one that tells of a replacement which neither it nor this machine knows.

**Test.** `test_lasting_replacements.py::test_a_laptop_that_has_lost_its_state_keeps_the_new_keys_version`. Each switch now reads that head.
