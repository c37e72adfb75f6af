# Long runs of loss unsettled a camp

**Found by** a model testing the fifth promise. Twelve laptops that lose 30% in runs of 200 took about 1.6 times as long as with no loss. Figures here are simulated.

**Causes.** Five rules took luck for evidence.

| Rule | What went wrong | Now |
|---|---|---|
| The election by hearing | The gateway is sent most, so it met the first run, and lost the job to a member that had yet to. That happened up to four times | It is trusted until it has heard five times as many reports as lie between its runs |
| A cast is needless if unicast keeps up | Members kept up with a gateway that had nothing yet, so it paused for 4 s | That is no verdict on a timed probe while members have nothing |
| A streak with no loss proves a cable | The gap between runs was first taken for 35 packets, and was 670 | The gateway's own gap and the member's own runs count too. So does the gateway's latest round trip, and not only its mean |
| A gateway that misses reports is deaf | Two runs were enough | It takes a hundred |
| A link that has been clean may have TCP on it | A gateway competed with its own cast, at a third of the rate | Not if its losses come in runs longer than a queue drops |

**Tests.** `CrowdBehindALink.ThatLosesInVeryLongRunsSoonHasACastThatLasts`: 19 seeds of 20, and 14 before. The last two rows have no test of their own.

| The median laptop, in seconds | Before | After |
|---|--:|--:|
| No loss, the mean of 12 seeds | 20.9 | 20.0 |
| Runs of 20, the same | 28.7 | 28.7 |
| Runs of 200, the same | 31.6 | 30.6 |
| Runs of 200, the worst of those | 36.0 | 34.2 |

**The promise is still missed with runs of 200,** at 1.54 on average over 32 seeds. The run with no loss gained nearly as much, since there too a member used to pass for wired.

On the link bed, six pairs with runs of 20 gave 1.31, 1.45, 1.45, 1.47, 1.48 and 1.59. The last was not traced, and its seed took 28.3 s in another run, against 31.9 there.

**What stands in the way.** The channel carries the fetch and the cast, and is full. The gateway's own luck makes its fetch 1.43 to 1.6 copies, and 13% of the cast is useless, since each segment goes on until the unluckiest of eleven has it.
That alone comes to about 28.5 s at average luck, where the limit is 30. Leaving the unlucky members for last would gain the median perhaps 0.6 s, and was not tried.

**A wrong guess.** The first row alone gained nothing. It only led to the second.
