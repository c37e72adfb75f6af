# An update still costs for each file

**The problem.** An `import` of 50 kB into 100,000 files took 15 s of processor time, with 75 system calls for each file. They came in ten passes: linking, measuring,
a survey, the read-back, the search for databases, two looks at who may read, the last look, the first watch and the listing of the old tree.

**What changed.** A file is opened in one call, asked once whether it is a database, and its folder is listed once for logs. `statfs` is asked less often: on ext4 it adds up a counter of
every processor. Finding a path in an index builds no strings. The search for lookalikes keeps only the files that are sought, where it had three maps of all files of one size.

These are processor seconds for 100,000 files of 1 kB, in one pair of runs on four cores of a busy machine. They include [one hash for each byte](one-hash-for-each-byte.md) and
[the skipping of untouched files](untouched-files-and-holes.md). The calls alone took `import` from 15.4 to 10.1, in an earlier pair.

| | Before | After |
|---|--:|--:|
| `import` of 50 kB | 18.5 | 9.4 |
| A running peer's update by 50 kB | 15.8 | 8.7 |
| `publish` of that | 7.3 | 3.0 |
| First delivery at 100 Mbit/s, which took 11 s both times | 8.6 | 7.3 |

A million files were run once, half way through this work and with no pair. First delivery took 115 s, or 1.4 times the bound. The update took `publish` 36 s, and the peer 143 s of
processor time and 402 MB. The search for lookalikes was rewritten after that, and its gain in memory has not been measured at that size.

**The goals were 30 and 45 µs for each file, and are missed.** Measured alone, a link costs 6 µs, an open 2, a lease 1 and a look by path 2 to 7. The link, the read-back, the last look and the first watch
come to about 36 µs by estimate, and each serves a promise.

| Option | Verdict |
|---|---|
| Take the old version's proof for linked files | Refused. `complete` would no longer rest on a reading of every byte |
| Turn the previous tree into the next, so that nothing is linked | Refused. Programs may still have that tree open |
| Name files from an open folder | [Built later](where-an-update-and-a-publish-spend.md). It saves 0.7 µs of 2.2 in a small tree. With a million files, 40% of the time was in the kernel's look-up of names |
| Skip shared files in the old tree's passes, by the inodes in two listings | Not built. About a quarter, by the count of calls. The first look at who may read could then miss a file that was saved over |

**Wrong guess.** One index of segments was expected to replace thousands of lines. `rollback`, `import` and the pruning now share one, and `verify` uses the survey, for no fewer lines.
The store's size is in what happens to room, names and other programs' files, not in finding bytes. It shrinks only if some of that behaviour is given up.

**The packet log.** It was compacted whenever half of it was dead, which wrote a quarter of the bundle again. With 1 GiB to spare it now waits until eight ninths are.
At 1 Mbit/s with 30% loss, a laptop wrote 2.33 bytes for each of 4 MB, against 2.70, in one run each. The packets and the files alone are 1.9.
