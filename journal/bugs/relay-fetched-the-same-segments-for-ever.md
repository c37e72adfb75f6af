# A relay with full memory fetched the same segments for ever

**Found by** mixed seeds 91619 and 121179 of the fault suite. The camp behind the relay never finished.

**Causes.**
- A laptop asked for a segment's list of chunks while the segment was on its way. That counted as serving it, so it was dropped the moment it was whole.
- To make room for one bundle, the relay cancelled the orders of a broadcast one, even if the room was still too small. It placed them again 50 times a second.

**Fix.** A list counts only once the segment is there. Nothing is dropped unless the new order then fits.

**Tests.** `Relays.KeepASegmentForItsListOfChunksThoughTheirMemoryIsFull`. The second cause needs segments of certain sizes, and 42 small scenarios missed it, so only its seed is pinned.
