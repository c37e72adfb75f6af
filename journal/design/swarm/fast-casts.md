# A cast at 300 Mbit/s

## The problem

On the bed's `hangar`, ten laptops with a fifth of a core each share one channel. A caster spent 7 to 8 ms on each MB that it sent, and a listener about 8 on each MB that it kept.
A listener that fell behind was left short in every segment. It then logged and recalled them all, which slowed it further.

The goals were half of that processor time, 1.15 times the bound on `hangar`, and 1.25 with 12% of a core. **All three are missed in the runs below.**
They shared four cores with the bed's switch, on a machine with a load of 20 to 40, and each is a single run. Laptops on some cores cost a fifth more than those on others.

| `hangar`, 800 MB | 2a338353 | Now |
|---|--:|--:|
| A fifth of a core: last over bound; the median laptop | 2.27; 1.66 | 1.48; 1.29 |
| Its fastest laptop, and that one's ms for each MB | 1.25; 8.2 | 1.13; 6.2 |
| The caster's ms for each MB sent, and its peak memory | 8.0; 241 MB | 4.7; 137 MB |
| 12% of a core: last over bound; the median laptop | 1.93; 1.83 | 1.59; 1.44 |

"Now" includes longer symbols, the new cipher and the work on decoding. The first three rows are from before the last rule below.

## What each change gained

| Change | By itself |
|---|---|
| Segmented sends, by the sender that unicast has | A caster's time for 400 MB fell from 7.6 to 5.8 s, in one pair. Trains stay single datagrams, since a virtual device would hand one on whole |
| Sparse mixes from 4,000 packets a second, eight for each strip of ten | Mixing fell from about 21 to 16% of a caster's profile. The simulated `hangar` took 1.11 with and without |
| Members count the rank of packets that come in order | The rows for ranks, about 7% of a listener's profile, gave way to 2%. A packet out of order may be a duplicate, so it is ranked exactly |
| A burst's groups are apportioned at once | 6% of a caster's profile, to under 1% |
| Packets are mixed and sealed in place, from the peer's cache of blobs | Not measured apart |
| A caster keeps at most 64 MiB of blobs | Its peak fell from 221 to 138 MB |

On `radio`, simulated, the last laptop took 1.097 times the bound against 1.095, and 1.06 without loss in both. So promise 5 stands at 1.48.

## Slow listeners

A listener whose socket overflows while it is strained sets a limit just under what it has been using. It then opens only so many segments, and drops the packets of the rest.
Each segment has a lot that all members agree on, so their gaps are nested and one later pass serves them all. It tells the caster its limit.
The caster slows to any member that can use 85% of its pace, or 60% where the middling member has a limit too.

On the bed, with three fast laptops and two slow ones, and 800 MB. The fast ones took 1.09 in both runs.

| | Its socket overflows | It leaves whole segments |
|---|--:|--:|
| 12% of a core: over bound; processor time; written | 1.89; 7.4 s; 1,252 MB | 1.55; 6.0 s; 833 MB |
| 9% of a core | 3.24; 8.8 s; 1,900 MB | 2.61; 6.8 s; 969 MB |

**The simulator disagrees.** It charges nothing for logging and recalling, so there an overflowing socket is nearly ideal: 1.35 against 1.46 with the rule, and 2.11 against 2.31.
It now at least spares a host the cost of the packets that it drops.

## What failed

| Idea | Result |
|---|---|
| A member goes on asking for the segments that it is dropping | Each report kept them on the air. The caster sent 4.2 copies, where 1.5 would do |
| Each period with drops cuts the limit again | The socket stays full for a while, so the limit fell 20% under what the member could use. Simulated, 1.60 to 1.85 against 1.52 to 1.59 |
| The same 85% where all are slow | At 12% of a core the last laptop took 2.07, which is worse than before. The caster sent 1,806 MB, and the slower half read much of it twice |
| A member within 10% of the pace drops nothing | 1.99, and 1,927 MB sent |
| A member that was deafer than the crowd adds no counts, from the first report on | After a train that lost nothing, all seemed deaf. The pace never left its opening rate, and one simulated run took 4.4. The rule now waits for 4,000 packets |

We expected dropping segments to be nearly free. Reading and opening a packet is about a quarter of its cost, so a member that drops half gains much less than half.

## What is left

Shares of a listener's profile, with GFNI and SHA instructions.

| Work | Share | What would remove it |
|---|--:|---|
| The kernel: receiving, files and waking | 31% | A device that joins datagrams and checks sums. A socket filter on a lot in the clear would make dropped segments free |
| SHA-256 | 15% | A cheaper hash in the head |
| Mixing and solving | about 10% | |
| The cipher | 8% | |
| Fingerprints and reading back | 10% | |

A cast's datagrams still reach the sender one at a time, and not as a burst. By the profile that is about 5% of a caster. Its segments are solved on the loop's thread,
because a failed hash must be laid at the cast's door at once.
