# A thousand laptops with a year's past

**The question.** Does a fleet of 1,000 real peers, with a long history, deliver under faults and get a true go?

**Why one machine could not answer it.** A peer has about 33 threads, and the machine had 32,768 process ids. A run there used them all up, and made other programs fail.
So the fleet is spread over four machines of eight cores, with the office on a fifth of two.

**The fleet.** [The rig](a-thousand-laptops-with-a-past.py.txt) publishes 120 bundles of 60 kB. It updates 80 of them five times, withdraws 40, and adds three trials and 40 settings.
Each laptop has 10 Mbit/s, loses 20 to 35%, and has a round trip of 80 to 600 ms. Seven in ten take no calls. Their disks are in memory, and each has 3% of a core, which is far less than a weak laptop.
There was one run of each build, for 30 core-hours in all.

| | 6335d834 | With digests, and cheaper looks for withdrawn files |
|---|---|---|
| Past ids | 150, five of them revoked | 30, and none revoked: that step ran out of time |
| At rest | All cores full, and disks called stuck | 1.3 to 2.0% of a core, and about 1 kB/s |
| A count soon after the start | 959 of 1,000 ready, after 61 s | Stopped after 44 s, to begin the delivery |
| An urgent 8 MB, with 287 kills and pauses, and the office killed once | Not run | All exact: half in 101 to 109 s, and the last in 125 s |
| Largest laptop, and office | Not measured, and 76 MB | 52 and 76 MB |
| The go | Not asked for again | **None.** Five counts ran out of time, with all 1,000 listed as verified in the two that were examined |

**What it found.**

- [Withdrawn bundles cost a resting peer the square of their number](../../bugs/bug-withdrawn-bundles-cost-a-resting-peer-their-square.md). That is fixed.
- [Handed-on cards hold up the count](../../bugs/bug-handed-on-cards-hold-up-a-count.md). So the first answer was no.
- The links would allow the delivery in about 10 s. The machines' load was about 300 on eight cores, so its time says little.
- Thirty new machines that shared two cores with the office took 415 s for 80 small bundles, where the first run had five such groups done within 315 s. On one machine with two cores they took 24 s before digests, and 24 and 30 s after.
  With one core, neither build finished in 100 s, and the later one had 1,206 copies to the earlier one's 2,166. So a crowd with many bundles collapses when it is short of processor time, and digests may have made that worse.

**Mistakes.** The first start reused a rehearsal's keys, which named a revocation, and the machines lacked `nft`. Those cost about eight minutes.

## Again, with the count mended

**The question.** Does the same fleet get its go, now that keepers only mention the cards that they hold? The simulator says so, but it had missed the bug.

**It does.** One run of 3d870b7d took 8 core-hours, with an office of four cores and 60 past ids, five of them revoked.

| Step | Result |
|---|---|
| At rest, a minute after the start | 1.8 to 2.1% of a core, and 6 to 10 kB/s |
| A count of that fleet | A go for 1,000 of 1,000, after 47 s |
| An urgent 8 MB, with 268 kills and pauses, and the office killed once | All exact. On the four machines, half had it in 86 to 132 s, and the last in 106 to 156 s |
| Counts from the publication on | "Still answering" at 96 s, 947 of 1,000 at 141 s, and a go at 184 s, which was 28 s after the last copy |
| Largest laptop, and office | 53 and 85 MB |

The machines were as short of processor time as before, so the times say little about real laptops.
