# A disk that was nearly full from the start forgot a revocation

**Found by** a model testing the operator's tools.

**Cause.** The room for the trust records was 512 KiB or nothing, and nothing with under 8 MiB free. It was also all zeros, of which a sparse copy makes a hole.

**Fix.** It takes up to a sixteenth of what is free, and at least 4 KiB. A later start enlarges it, and keeps what it holds. It is filled with ones.

**Test.** The last two of `test_trust_on_full_disks.py`.

**Cost.** A sixteenth of the free space of such a disk.

**What remains.** Records that are larger than the room: 4 KiB list about a hundred members. A disk on which no block can be had or written over keeps nothing.
