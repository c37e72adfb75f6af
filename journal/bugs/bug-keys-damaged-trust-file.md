# One damaged byte brought a thief's version back

**Found by** a model testing the operator's tools. A laptop that was cut off showed it again, and ran its hook.

**Cause.** The trust records had one copy, and a peer went on as if it had none.

**Fix.** They are written twice, and the peer names the damage and mends it. A state folder that is restored from before the replacement still shows that version until it meets the fleet.

**Test.** `test_lasting_replacements.py::test_one_damaged_file_does_not_undo_it`, and an expected failure after it. Each change costs a second write.
