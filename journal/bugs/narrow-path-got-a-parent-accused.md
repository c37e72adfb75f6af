# A parent behind a narrow path was named for not delivering

**Found by** the fault suite, on mixed seeds 53190, 51404 and 770061. Only the first was replayed with nothing but this fix.

**How it showed.** A laptop logged that an honest holder "offers data that it does not deliver".

**Cause.** The path dropped long packets silently. The parent confirmed every note, so it seemed to withhold. It needs eight misses to lower its limit, and two stalls get it named.

**Fix.** A stall does not count while the parent's latest question about sizes has shown that its long datagrams are not arriving.

**Test.** `NarrowPath.GetsNoParentAccused`, in which 5 accusations came in 10 seeds.

**Cost.** A liar that asks such questions is not named. It is still left alone after its stalls.
