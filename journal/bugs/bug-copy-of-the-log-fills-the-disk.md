# A kill left a copy of the packet log, and the disk full

**Found by** a model testing weak laptops.

**How it showed.** After a kill, `status` asked for 359 MB, which the peer's own `packets.new` took.

**Cause.** Only the next rewrite removed that copy, and the version was refused before it.

**Fix.** Loading or removing a log removes its copy.

**Test.** `PacketLogs.LeaveNoCopyInTheWayIfThePeerIsKilledWhileItMakesOne`.

**Cost.** None.
