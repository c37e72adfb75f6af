# `publish` reads only what was touched, and nobody reads a hole

**The problem.** Each `publish` read, cut, hashed and searched every byte, whatever had changed. A sparse image of 4 GB with 10 MB of data cost
`publish` 23 to 40 s of processor time, and a laptop 8.

**The rule.** Where a segment ends depends only on the 1.4 targets of bytes from its start. The memo keeps, for each segment, a hash of the inodes, sizes and
times of the files in that span. A later build that arrives at the same span takes the segment as it was, so it signs just what a first one would.
A span that lies in a hole gives one fixed segment of zeros. A peer checks such a segment by finding the hole in its place.

A mark is kept only if every later write must show in it:

| Way to write unseen | What rules it out |
|---|---|
| A forged date | The mark has the time of change, which no program can set |
| A second write in the same tick | The file's time of change was 20 ms old when the command began |
| A mapping that is already dirty, or a long write | A lease showed no writer |
| tmpfs, FAT, FUSE, a share, whole seconds | Such files get no mark |
| A power cut that keeps a write and loses its times | The mark has the boot and the mount |

| Option | Why it lost |
|---|---|
| Compare each file with the last version's of the same path | It needs the old tree in memory and a search for each file, and misses a renamed folder |
| Take any old segment whose own files are untouched | A change just behind it can move its end, so two publishers would sign different hashes for the same files |
| A test for zeros in the hash function alone | Reading 4 GB of holes still costs about 0.4 s in each pass (estimated), and that grows with the holes |

**Figures.** One run each, on four shared cores, in processor seconds.

| Case | Before | After |
|---|--:|--:|
| 2 bytes added to 400 MB in 40 files, uncompressed | 1.8 | 0.6 |
| The sparse image: `publish`, source, laptop | 40, 4, 8 | 0.9, 0.6, 0.9 |
| A first `publish` of those 400 MB | 3.1 | 2.7 |

The first row's "before" already had the faster search below. The peers' earlier figures are of 0.3.1, from another day.

**A first `publish` still costs six times one hash of its input.** The format asks for two hashes, of segments and of chunks. With one read and the snapshot's write,
that is three times already. The search for archives took 23%, since its table of byte pairs did not fit the first cache. Two small tables halved that.
Chunks are cut twice, for 10% each, which is left.

**Wrong guess.** Holes seemed done once the build skipped them. On a file system that hides mapped writes, `publish` reads everything a second time, which still took 5 s.
