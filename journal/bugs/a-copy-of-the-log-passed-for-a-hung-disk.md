# A copy of the packet log passed for a hung disk

**Found by** a model testing the core. A broadcast's listener whose disk wrote 5 MB/s was called stuck in three runs of three.

**Cause.** A compaction wrote the whole copy and then synced it. One call took 21 s.

**Fix.** The copy is synced after every 8 MiB.

**Test.** `Downloads.ACopyOfThePacketLogIsSyncedInParts`.

**Cost.** One more sync for each 8 MiB of a copy. A disk under 0.6 MB/s is still too slow for that much.
