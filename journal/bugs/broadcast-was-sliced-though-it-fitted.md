# A broadcast was sliced though its packets fitted

**Found by** a model testing [the change that brought it](long-packets-of-a-cast-were-dropped.md), before any release.

**How it showed.** With an MTU of 1,450 or 1,476 and a loss of 25%, a listener took 17 s, where it had taken 12. A symbol is lost with either slice.

**Cause.** The MTU was compared with the longest datagram of any kind, which is 46 bytes longer than a segment's.

**Fix.** Each packet's own length decides.

**Test.** `Broadcast.IsNotSlicedWhereItsPacketsFit`.
