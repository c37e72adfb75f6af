# A trial that a thief had replaced passed for ignored

- **Found by** the mixed histories, with seed 146 and four rounds.
- **How it showed.** A laptop had a colleague's trial, and missed a theft. It then objected to the first version after `key replace`, which prevented a go until somebody published again.
- **Cause.** The thief's head had replaced the trial's on the publisher, and was dropped in turn. So the new version named neither.
- **Fix.** The publisher keeps [each key's heads](bug-new-thief-hides-a-colleagues-withdrawal.md). After a replacement, each counts as it would if a neighbour offered it again.
- **Test.** `test_a_laptop_that_missed_a_theft_does_not_object_for_the_trial_before_it`.
- **What lost.** To take the ancestors from the thief's head would let a thief hide a lost publication.
