# Sending an index as edits

## The problem

On 13 real pairs a laptop received 1.29 times what the best of bsdiff, xdelta3 and zstd needs, for a target of 1.25. A small change
touches a few records in most pages of the index, and those pages travelled whole: 14 kB, where the change in TypeScript was 511 bytes.

## Options

| Option | For | Against |
|---|---|---|
| Smaller pages | No new code | It changes every content hash, adds levels and so round trips, and each page takes a whole packet |
| The patch supplies the pages | One object | A laptop plans its patch from the index, so it would have to trust the patch first. A late patch would be of no help |
| **One more page, which the head names** | It travels like any page, needs no patch, and takes no more round trips | Every holder must have it, so an empty laptop fetches it too |

Only the last was built. The page is the new listing, compressed with the old one as its prefix. The laptop cuts that into pages again,
and fetches whichever does not come out with its signed hash. The publisher leaves it out where it would add over 1% to a first delivery.

## Result

`bench/patches/run`, real processes on loopback, one run each on a busy machine. The tools' sizes are those in [patches.md](patches.md).

| kB received | Before | After |
|---|--:|--:|
| TypeScript | 25 | 16 |
| tzdata | 45 | 32 |
| Git | 160 | 146 |
| Browser data | 288 | 279 |
| The other nine | | within 2% |
| Geometric mean over the best tool | 1.29 | **1.21** |

We watched the first three pairs while building this, but changed no setting for them. We had expected more of TypeScript, whose
patch and edits are 3 kB together. A trace showed ten data packets of 1,182 bytes for those, since every blob is padded to whole packets
and a new link sends spares. Where nearly every segment changes, the index is mostly new hashes, and nothing can shrink it.
A laptop that is two or more versions behind still fetches whole pages.
