# A holder keeps only the groups that it is sending

**The problem.** Each child kept one or two whole segments of 2 MB in its parent's memory, for as long as it took to fetch them. Thin children are many and slow, so the sum had no bound.

**The options.**

| Option | What became of it |
|---|---|
| Refuse children past a budget | An earlier prototype: 259 MB, but 34 Mbit/s in place of 451 |
| Steer children to segments that are in memory | Not built. A source wants its children to take different ones |
| Keep a few groups, and read the whole segment again for the next few | Not built. With two groups of 45 that reads each byte over 20 times |
| Keep mixed packets in place of symbols | Not built. Their coefficients come from sequence numbers that are not known yet, and it reads as much |
| **Keep a few groups, and read single groups** | Chosen |

**The design.** Every blob that an upload holds or awaits is charged to `serve::Account`. Under the ceiling, nothing changes. That is 96 MiB, or a second of the holder's sending if that is more.
Over it, an upload takes a keyed fingerprint of each group of its checked blob, and lets the blob go. The store then reads a group's own run and its eight borrowed symbols, and gives them out only if they match.
If they do not, it reads the whole segment, which is what finds damage, turns to a snapshot, or packs a blob again. Such an upload sends one group after another, and not in turns.
At most 16 children's whole reads are with the store at once, since 1,500 answers would pile up before the loop could cut them.

**Measured** on 32 idle cores, ea5b9df9 and the change in turn, three runs each. The first two rows are `bench/hub --mb 8000 --real 0 --spread`.

| Case | Before | After |
|---|---|---|
| 1,500 light children of 0.3 Mbit/s: peak MB | 2,993, 3,048, 4,401 | 327, 328, 339 |
| Their rate, Mbit/s | 445 in each | 445 in each |
| The hub's processor time, ms for each MB | 11.1 to 13.2 | 12.9 to 15.8 |
| 200 light children of 30 Mbit/s: peak MB | 681 to 685 | 696 to 738 |
| Their rate, Gbit/s | 5.96 in each | 5.96, 5.96, and 2.7 in a run whose host took its cores away |
| 250 real laptops of 2 Mbit/s: peak MB | 644, 648, 680 | 189, 195, 199 |
| The median laptop's MB after 35 s | 4.7, 4.9, 4.9 | 4.9, 4.6, **2.0** |

Seven more pairs of the last case, with later changes, gave 603 to 688 MB against 185 to 208. The median laptop had 4.4 to 5.1 MB against 4.5 to 5.0, and once **3.0**.
So two runs of ten were slow with the change, and none without. The cause was not found.

It costs a crowded hub about a fifth more processor time. A hub of 6 Gbit/s gains nothing, because a second of its sending is 750 MB. The matrix's 277 figures pass.

**Wrong guesses.** The first queue of reads was bounded in bytes, and one child that kept changing its requests could then hold up all others. An existing test caught that.
The first test of a crowd followed its last child, which came when the others had been cut, and so kept its whole blob. It passed without reading one group.

**What stands.** The files of casts have their own bound, 64 MiB each, and TCP queues have none in all. Neither is in this account. Single groups take nine reads each, which a hard disk serves well only from the system's cache.
A packed segment that cannot be kept on the disk is packed again for each read.
