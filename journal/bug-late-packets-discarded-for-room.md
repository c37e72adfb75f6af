# Saved packets were discarded when another program took room

**Found by** the fault suite.

**How it showed.** Seed 16 of `failed_writes,full_disk,kill` discarded 87 kB of packets.

**Cause.** The log was cut from its end, where the live records are, whenever its room would make the version fit.

**Fix.** Dead records become holes, and each finished segment's packets give their room to the next. Only a log that is
larger than the room for records is ever cut, and where there are holes only a megabyte at a time. That now also works
when the disk is too full for the ledger.

**Test.** `PacketLogs.*`.

**Cost.** With a small log, and room for under two segments, the peer waits for a person as it did in 0.3.0.

**What is left.** A large log still loses packets on a disk with no holes, or with no room for two segments. Compacting
it in place would rewrite it for every segment, and was not tried.
