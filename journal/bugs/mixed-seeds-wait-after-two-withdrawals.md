# Mixed seeds wait after two withdrawals

**Found by** a model that checked changes to the fault suite, in fresh mixed seeds.

**How it showed.** Five of 508 seeds ended with a machine that was blocked with no bytes of the newest version. 140002, 140196, 140198 and 140220 pass on 66a536d3.

**Cause.** In each of those, two publishers withdraw the bundle apart, and one publishes again. Since d0630a8d, [that version waits](../design/bundle/a-version-waits-for-a-lost-withdrawal.md)
on machines that heard the other withdrawal, until a publisher acts. The model still has it installed, and the suite's operators do not act.

**Not fixed.** To undo the wait would bring withdrawn files back. The operators should publish again as the message asks, and the model should say which machines may wait.
Until then, such a seed can hide another stall.

**Test.** `MixedSeeds.DoNotYetPassAfterTwoWithdrawalsThatWereSignedApart`, which is expected to fail.
