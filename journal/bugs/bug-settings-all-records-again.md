# One changed setting sent all the records again

**Found by** a model testing `kestrel set`. Each change cost 293 kB a machine, and regular changes kept a thin laptop out for good.

**Cause.** A transfer could reuse only the start of the peer's own records, and kept nothing of an earlier edition.

**Fix.** A book begins with an index. A transfer takes each entry that it can from the peer's own book and from the transfer before it. That change now costs 3 kB.

**Test.** `Transfer` in `carrying_test.cpp`. The index costs 12 bytes an entry, and one more round trip.
