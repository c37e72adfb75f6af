# A broadcast of which any packets will do

## The problem

A one-way broadcast sent its segments in order, each with 75% extra. A fade that a whole site shares took whole segments, and those came again only in the next pass.
One gap of 2 s turned 31 s into 51 s for 20 MB. For 12 GB at 20 Mbit/s a pass is over two hours. A listener with no loss at all also waited for the whole pass.

## Options

| Design | A fade costs | Why not |
|---|---|---|
| Interleave within a window that fits in memory | Nothing if it is shorter than the window's margin, and otherwise a pass | At 30% loss there is next to no margin |
| Add parity across segments | Its own length | A packet would no longer be a mix of one group |
| Go round all segments, and read each back whenever more of it comes | Its own length and one round | A listener would read the bundle about twelve times, by arithmetic |
| **Go round all segments, log the packets unexamined, and read each back once it has enough** | The same | Chosen |

Only the last was built (8747525). Fresh mixes are almost always independent until a segment is nearly full, so their number is a good stand-in for the rank. The store answers each batch, which holds back a listener
whose disk is slow, and says when a segment has enough. Nothing about that is kept in memory, so a restart needs no special case.

The price is disk space. Nothing is decoded until near the end, so the log grows as large as the bundle. If it filled the disk first, no segment could ever finish. So a segment is begun only if there is room to
finish all that have been. With 520 MB free, 300 MB took 43 s, about twice what it would with room. With little more room than the bundle itself, this is far slower than the old design. Laptops of a site now mend
each other's losses only for finished segments and those in memory.

## Figures

All are from a busy machine. The beam is 128 MB at 30 Mbit/s to 16 camps, which each lose 30%. The figure is the last laptop over the bound: the median of nine simulated seeds, and the worst.

| Change | Beam |
|---|---|
| Each round sends 1/16 of every segment | 1.31 (1.36) |
| 1/32, and half as much of the index (2523100) | 1.33 (1.40) |
| The fractions of a turn are carried over (3f4c6c5) | 1.29 (1.35) |
| Segments of 45 groups in place of 6, which came for other reasons | 1.27 (1.33) |
| The same on real sockets, three seeds, one laptop in each camp | 1.30 (1.33) |

We expected finer rounds to help by themselves. But a turn was then about seven packets, and rounding gave the same segments less in every round. Of what is left, headers are 5%. Most of the rest is the wait for
the unluckiest group in any camp: the median laptop takes 1.19.

On loopback, 1.2 GB at 100 Mbit/s and 30% loss took 176 s, with the listener killed half way and away for 5 s. The bound is 137 s. The listener's peak was 155 MB, and its saved bytes never fell. 12 GB was not run.

## The sender's disk

Every round reads the whole bundle. We had thought that a slow disk would only make turns longer, and so waste nothing. That holds if all segments are equally slow. But packed ones were compressed anew in each
round, and their neighbours got all the surplus. A mixed bundle of about 170 MB on the wire, at 100 Mbit/s, one run each:

| | First copy | Update | Sender's processor, in all |
|---|--:|--:|--:|
| Fixed rounds | 58 s | 60 s | 114 s |
| Rounds grow with the surplus (c50ec08) | 32 s | 32 s | 31 s |
| Packed segments are also kept on the disk (b6dd0fd) | 29 s | 24 s | 21 s |
