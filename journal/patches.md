# Patches

## The problem

The transport is within about a tenth of the links' limit, so only fewer bytes could make an update much faster. Chunks of 4 KB
miss most of what two versions share: a rebuilt program has moved addresses in every chunk, and one edit changes all the rest of a
deflated tile. Release 0.1.0 fetched 33 MB for a fix to LibreOffice that bsdiff says in 2.3.

## The pairs

`bench/patches/gather` has them. Seven real pairs and seven built ones were used to choose the codings, and seven more real ones
were only measured. The OpenStreetMap extracts of the first study lie in git repositories that could not be reached. The largest real
map in the registries was 0.7 MB of central Helsinki, so the built maps are 20 shifted copies of it, with 0.5% of each taken back.
That is denser in tags than a whole region, and its figures are not those of the study's pairs.

## What each coding gains by itself

`patch-cost OLD NEW LEVEL WITHOUT`, in MB, with the table and the whole of any segment that the patch leaves out. The two rows that fix one way
of mending needed an edit to the source. Each is one run, and the sizes are deterministic.

| | LibreOffice | Python | PostgreSQL | Java zip | Time zones | Places | SQLite | PMTiles | PBF |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| All, at level 9 | 2.42 | 3.15 | 4.50 | 2.01 | 0.365 | 0.029 | 0.561 | 0.658 | 1.37 |
| No runs: only zstd with a prefix | 8.16 | 9.41 | 5.54 | 2.12 | 0.542 | 0.030 | 0.602 | 1.43 | 1.65 |
| Only runs | 2.42 | 3.15 | 4.57 | 2.01 | 0.365 | 0.031 | 0.581 | 0.658 | 1.38 |
| Mending only by difference, as bsdiff does | 2.95 | 3.67 | 4.62 | 2.01 | 0.365 | 0.029 | 0.562 | 0.658 | 1.37 |
| Mending only by replacement | 7.15 | 7.19 | 5.41 | 2.05 | 0.443 | 0.029 | 0.567 | 0.952 | 1.46 |
| Not looking inside deflate | 2.42 | 3.15 | 4.78 | 2.71 | 0.365 | 0.029 | 0.561 | 28.0 | 13.3 |
| Level 3 | 2.54 | 3.38 | 4.70 | 2.01 | 0.367 | 0.031 | 0.595 | 0.663 | 1.44 |
| Level 19 | 2.34 | 2.94 | 4.22 | 2.00 | 0.365 | 0.027 | 0.547 | 0.654 | 1.29 |
| Core-seconds at level 9, on a loaded machine | 10.5 | 13.7 | 8.7 | 8.8 | 6.0 | 0.5 | 4.4 | 17.5 | 7.8 |
| The same at level 19 | 16.1 | 43.4 | 34.7 | 12.9 | 15.6 | 1.6 | 36.8 | 25.6 | 25.4 |

The carry is what beats bsdiff on programs. Adding 0x8080 to an address gives different bytewise differences, depending on whether a
byte overflows. With signed digits and a carry it always gives the same ones. Level 19 gains up to 7% for up to eight times the work, so
only a change of up to 3 MB for each core gets it.

These changed little, on eight pairs: a dictionary of 6 MB for 3 (under 3%), taking pages with one vote (under 3%), windows that are
three times as common (under 3%), and scoring an agreeing byte 1.5 for 1 (under 3%). Asking a new shift to mend 6 bytes for 9 gained 16% on the
GeoPackage and lost 3% on Python, and 14 lost up to 8%. Choosing that for each block would double the work, and was not built.

The aligner uses two hash tables, where bsdiff has a suffix array, so that it needs no further library. Building them and zstd's own
table took half of the time on 400 MB with 5% of random edits. Now long equal stretches are found first and left out of the tables,
and fresh bytes that do not shrink are not compressed against the dictionary: 10.9 core-seconds became 6.0. Segments grew longer between those
two runs, which gave the second more bytes to code.

## Inside deflate

Members that are the same in both versions stay closed, so that a laptop deflates only what changed. The base's changed members are
inflated as they are read, and a long one is entered at one of at most 256 copies of zlib's state. That needs no scratch file. A record
ends only where a member does, so records do not line up with segments, and the applier keeps a few unfinished ones. At first the eight
bytes after a gzip member were "noise that resembles nothing", were left out, and cost a whole segment: as much as the rest of the patch.

## How it travels

| Option | For | Against |
|---|---|---|
| A hidden bundle, through the keeper | No new class in the store | It would be installed, watched, listed and verified, and each of those needs an exception |
| **Its own small class, and a slot like any version's** | The swarm, sites and casts need not know of it. It feeds the keeper as the network does, so it cannot make a wrong byte count | A second, simpler way of saving segments |

These were reasoned, not measured.

**The patch follows its version, and nobody waits for it.** The plan had a field in the head to say that one is coming. Waiting
spares bytes but no time, and costs time wherever the patch never comes, as behind a relay that did not need it. So a laptop starts on
the segments and changes over if that still pays. The price is what its link carries while the patch is being made.

**Chains, not direct patches.** A holder has every step by itself, whereas a direct patch would be at the publisher alone. The
versions between are never installed, so no hook runs for them. They exist only as a scratch file.

**The bound of 1.05.** A laptop checks the base's dropped segments, and plans with the table which records can succeed. It knows the
cost of the other way only for the patch's own base. For an older one, a record counts only where its bytes last to the end, and only in
the share of 32 probes that the laptop lacks. That is a low estimate, which is the safe side: five behind on Python it is at most 31 MB, for 45.

## What went wrong

| Found by | Fault | Now |
|---|---|---|
| The fault suite | A version that waited for a patch never counted as starved, so the peer did not move on to a newer one | The patch's activity counts as the version's |
| The audit | A patch that spared 2% came when the segments were half here, and the change of course wasted them | What is under way counts against the patch. A flat rule that a late patch must spare 30% was tried first, and refused Python's chain of five |
| The fault suite | Eight heads of patches went before all other news. Each turn at the crowded publisher ended before they were through, and nobody heard that it held the version | Only the latest patch, and those that the neighbour can use. A long chain comes last |
| The fault suite | `publish` removed a patch that the running peer still offered, and that was blamed | The peer removes its own |
| PMTiles at 100 Mbit/s | Deflating shared the lane with the segments that raced it: 11 s against 3.4 without a patch, on a loaded machine | The segments go first once the link has proved quicker: 3.2 s |

Five laptops that had restarted sometimes took a copy each where a cast should have served them. Two fixes assumed that a patch's two rounds upset
the cast, and neither cured it. The same happened with no patch at all, which should have been tried first.

## Targets that stand

| Target | Reached | Why |
|---|---|---|
| At worst 1.6 times the best tool | Places: 1.65 to 1.9 | The patch is 26.7 kB against 25.8. The other 16 to 22 kB are the version's index, heads, headers and the surplus of a first round trip. Longer segments for content that packs well cut the index from 14 kB, and level 19 the patch by 8%: together 62 kB became 48 |
| PBF in 1 MB | 1.47 MB, on the stand-in | About 0.9 MB are bytes that no run covers. A likely cause is that removed objects shift every block's table of strings. A coding that reads PBF would be needed |

The smallest updates are far from the tools for the same reason as Places: a 500-byte change to TypeScript costs 24 kB, where it cost 90.
MBTiles gains little, since SQLite cuts its tiles over pages.
