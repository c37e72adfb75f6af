# A correction of many segments crashed a broadcaster

**Found by** the mixed seeds of the fault suite, in 2 of 31 that had a broadcast.

**Cause.** Our change that sends corrected segments first. It made a second round that shared the first one's stock of segments,
and each round dropped segments that the other was still sending. That takes more than 16 corrected segments, and its test had one.

**Fix.** Each round owns its stock.

**Cost.** A segment that is in both rounds at once is read twice.

**What failed.** A first test changed one long stretch of the file, and passed without the fix. The changes must be scattered.

**Test.** `Broadcast.SendsACorrectionOfMoreSegmentsThanAlternate` in `tests/sim/beam_test.cpp`.
