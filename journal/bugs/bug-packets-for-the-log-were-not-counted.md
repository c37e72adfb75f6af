# A cast filled the memory of a far laptop with a slow disk

**Found by** a model testing weak laptops. One that lost more of a cast than the others grew to 2.3 GB. Each pause also let a peer take 33 MB more.

**Cause.** The assembler made room by handing packets to the store, and did not count those. A pause or a hang set the count of unwritten segments to zero, for good.
A patch's store never answered for a broadcast's packets either.

**Fix.** The store answers every batch with `Logged`, and batches count towards "the disk is behind" until then. A hung bundle's backlog is left out only while it hangs.
Batches do not count against open segments: each eviction would then have made room scarcer, and emptied the memory at once.

**Result.** With a cast of 2 GB the far laptop peaked at 202 MB, where it took 974. With pauses it took 84 MB, for 437. Those are single runs on busy cores.

**Test.** `Assembler.TakesNoMorePacketsWhileTheirLogIsBehindAndAPauseDoesNotLiftThat`.
