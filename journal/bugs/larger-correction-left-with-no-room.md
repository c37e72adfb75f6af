# A correction that was a few bytes larger never fitted

**Found by** a model testing tight disks with random faults and corrections.

A laptop with room for 1.08 bundles was past half way when a correction came that was 15 bytes larger. It installed the mistake, and then had no room for the correction. One of the same size was taken at once.

**Cause.** A target gives way to a late correction only if that would fit in its place. That sum gave back the target's files, but not its packet log, which may take all the spare room. Nor did it give back the earlier unfinished versions.

**Fix.** It now counts those too. The sum can overrate what a drained version still holds, and then errs towards taking the correction.

**Test.** `Corrections.ThatComeLateAndAreLargerCountOnTheRoomOfTheMistakesPackets`.

**Wrong guess.** I first tried to fill the log from a cast. A laptop on a cast changes over with its crowd, and so seldom asks this question.
