# Segments that a narrow path had begun never ended on a broadcast

**Found by** a model testing the core, with a laptop that fetched through a path with an MTU of 1,280 and then heard only a broadcast.

**How it showed.** The download stayed at 98% for good, also after a restart. If it had finished by that path, the next version stayed at about 10%.

**Cause.** A segment takes packets of one form, and a broadcast has only the usual one. A segment with saved packets opens in theirs, and one with reusable bytes in the form that was last used.

**Fix.** When a broadcast brings a segment that has gained nothing for 5 s, and nobody sends its form any more, it starts again in memory. The log keeps its earlier packets and takes none of the new, so progress does not fall.

**Test.** `Broadcast.FinishesADownloadThatANarrowPathHasBegun`. The stalled update showed only on real processes, where it now takes 14 s.

**Cost.** Such a segment makes no use of its earlier packets, and a restart begins it again. Only about 48 MB of them fit in memory at once, and a listener with more was not tried.

**A first draft** discarded the narrow packets, which would have lost saved data in any short outage beside a broadcast.
