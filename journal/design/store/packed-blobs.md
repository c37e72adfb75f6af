# Keeping packed blobs

**Problem.** A source compressed a segment whenever it read it. With 400 MB of `/usr`, which shrinks 3.6 times, it spent 31.1 ms on each MB
that it sent, where random bytes took 3.2. Nearly all of that is on one thread, so it could send about 300 Mbit/s.
[compression.md](../bundle/compression.md) had rejected a packed copy on every peer, for its room and its second write.

| Option | Verdict |
|---|---|
| Keep a blob when it is first packed for a child | A source in a swarm sends little more than one copy, so it would gain nothing |
| The running source packs everything in idle time | The same work, and a fleet that starts at once still waits for it |
| `publish` keeps the blobs that it makes anyway | Chosen, if the disk has four times the bundle free, so that no snapshot loses its room |
| One sparse file, with each blob at its plain offset | A second format beside the shelf that other releases of zstd already need |
| Every laptop keeps blobs as they arrive | Not built. It costs a second write of all that travels, and packing was about a tenth of a relay's time |
| Any peer keeps a blob that it has packed twice | Chosen. It covers seeds and boxes that serve many, and leaves most laptops' disks alone |

The source fell from 31.08 to 5.34 ms/MB, in a pair on the link bed, and its child finished in 5.4 s in place of 7.8. That figure includes the
check of all plain bytes at the start, which is 3.6 times as large for each MB sent.

On other content (800 MB of headers and static libraries, to three children at 200 Mbit/s), a source took 4.25 and 3.63 ms/MB where random bytes took 3.08 and 2.96.
That is 1.2 to 1.4 times. It hashes each blob at its first read, and makes the lists of chunks that children want for duplicates. To one child, 5a6e004d took 49.9.

**A wrong blob** is never served. The first read of a run checks its hash, and later ones its fingerprint. One that fails is packed again and replaced.

**Withdrawn bytes.** The draft lies beside the snapshot's, under that one's lock, so whatever clears a killed command's snapshot clears it too.
A version's shelf is closed under a lock before it is emptied. Otherwise a read that was under way could put a blob back after a withdrawal.

**Lists of chunks.** Children ask for a segment's list wherever it repeats earlier bytes, and the source read, cut and hashed the plain segment to make each.
`publish` now keeps the list behind the blob. With 800 MB of `/usr` to three children, the source's reading thread fell from 1.25 to 0.66 ms for each MB sent, where
random bytes take 0.41 (one sampled run each). What is left is the blob's hash at its first read. Taking the chunks' lengths from the frames would have saved only 0.2.

**What is left.** An update keeps only the segments that it packed anew, and a promoted trial starts with none.
