# W3: `--min-version` gave a go for laptops with no copy

**Found by** a model testing the fleet's answers.

**How it showed.** A bundle had only had trials. Two of three laptops held nothing, and the verdict said that all three
held v2.

**Cause.** The lowest number was tested against each holding, and a machine that no version was meant for had none.

**Fix.** The number now chooses the target. A machine that takes the bundle owes a version that is high enough, even if
only a trial is.

**Test.** `tests/system/test_evidence.py`, with and without `--bundle`, seen to fail on b96d476.

**Cost.** None.
