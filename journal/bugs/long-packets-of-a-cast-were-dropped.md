# A cast's long packets were dropped, and nobody acted

**Found by** a model testing channels, and by reading.

**A member that heard only ticks stayed on the cast,** and got nothing until the rest had finished. Its survival counted only from its first packet of data.
It now leaves once ticks have told of data for 5 s and none has come. The test is `NarrowPath.AFewBehindThemLeaveAWideCast`. Beside the cast it gets about a twentieth of the channel.

**A broadcast went in fragments** where the MTU was below 1,500, and never finished if those were dropped. It now sends each symbol as two slices if its own interface is that narrow.
The test is `Broadcast.FitsTheMtuOfItsInterface`. Listeners needed no change.

Narrow symbols would cost less under loss. But a listener that had saved wide ones could then never finish those segments. A narrower hop further on is still unknown to the sender.

**Expected to fail:** `test_narrow_broadcasts.py`, where only a later hop is narrow.
