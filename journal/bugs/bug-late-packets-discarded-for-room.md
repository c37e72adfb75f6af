# Saved packets were discarded when another program took room

**Found by** the fault suite.

**How it showed.** Seed 16 of `failed_writes,full_disk,kill` discarded 87 kB of packets.

**Cause.** The log was cut from its end, where the live records are, whenever its room would make the version fit.

**Fix.** The log is never cut. Dead records become holes, and each finished segment's packets give their room to the next.
A large log keeps room for its first two segments in the ballast, so that this can begin on a full disk.

**Test.** `PacketLogs.*`. `ThatFillTheDiskLoseNothing` was an expected failure. For these the simulated disk now gives blocks ahead, as real ones do.

**Cost.** The peer waits for a person, with all its packets, in these cases: the disk has no holes, the other program takes the ballast's room too, the log is small or the
version nearly whole, the state folder's own disk is full, or an earlier release has filled the disk.

**What failed.** The first fix still cut a large log, a megabyte at a time. In the second, the ballast at first stayed until the last segment, and left the ledger no block.
