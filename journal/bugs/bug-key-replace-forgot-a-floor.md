# `key replace` on a new machine forgot an honest withdrawal

**Found by** a model testing the operator's tools. A laptop that left the bundle out kept withdrawn files under a go.

**Cause.** The command noted a dropped head's number, and not its floor. No peer takes such a head afterwards.

**Fix.** It notes the floor too, by the rule that serves for heads on record.

**Test.** `test_unaware_publishers.py`.
