# Which groups should overlap

**Problem.** Disjoint groups are cheap to decode, but a file is done only when its unluckiest group is. Our figures for
overlap came from counting ranks, with no payload ever decoded. `kestrel-layouts` repeats them with the product's
encoder and decoder. As a check, it gives 56.1% waste for disjoint groups of 50 at random and 30.4% in turn (400 seeds),
where the exact values are 56.0% and 30.6%.

**Options.** Waste for 100,000 packets in 2,000 groups at 30% loss, mean of 3 seeds. Overlapping groups are 50+12, and
each cell is peeling alone, then joint decoding.

| Layout | Blind, random | Blind, in turn | The same, bursts of 4 | Feedback | Rounds |
|---|--:|--:|--:|--:|--:|
| Disjoint | 51% | 29% | 31% | 2.2% | 3.5 |
| Head-to-toe | 31%, 23% | 21%, 9.1% | 22%, 16% | 2.0%, 0.46% | 3.5, 2.1 |
| Annex | 30%, 30% | 12%, 12% | 13%, 13% | 1.1%, 0.43% | 3.3, 2.1 |
| Expander | 22%, 22% | 10%, 1.6% | 10%, 2.1% | 1.1%, 0.43% | 3.4, 2.1 |
| Grid | 22%, 22% | 9.1%, 1.6% | 9.1%, 3.1% | 1.1%, 0.43% | 3.3, 2.1 |

**Choice: the grid, decoded jointly.** It ties with the expander and needs no generator. Head-to-toe suffers from bursts,
which hit neighbours together. The annex lends some groups' symbols rarely, and nothing can then help those groups.

- Most of the gain needs inactivation. With feedback, peeling alone takes as many rounds as disjoint groups. With no loss
  at all it is far worse than they are (24% against 1.8%, blind), since no group can start until it has all its members.
- Sent at random, 50+12 wastes the same under both decoders. The file then waits for one group that has fewer packets
  than unshared symbols, which no decoder can mend. Wider overlap does: 50+24 wastes 1.4% at random and 1.1% in turn
  (2.1% for the worst of 10 seeds). But that needs segments of 250 groups and about 80 ms of CPU a MB, so it is a study
  of one-way links and cannot be published.
- With feedback, which is how the swarm works, overlap saves about one round and 2 to 3 points of waste for a third more
  arithmetic. Disjoint groups could trade the waste for yet more rounds.

**Short segments.** Real segments have 1 to 32 groups. The grid's steps of 1, 3, 5 and so on would wrap onto the
borrower there, so up to 16 groups it borrows from each other group in turn. We expected that choice to matter. With
feedback it does not: up to 4 groups, all overlapping layouts agree within 0.02 points. Length matters more (32+8):

| Groups | 2 | 4 | 8 | 12 | 20 | 32 |
|---|--:|--:|--:|--:|--:|--:|
| Grid: waste, rounds | 2.1%, 1.8 | 1.3%, 1.9 | 0.8%, 2.0 | 0.6%, 2.1 | 0.5%, 2.1 | 0.5%, 2.1 |
| Disjoint | 3.4%, 2.1 | 3.4%, 2.4 | 3.4%, 2.7 | 3.4%, 2.9 | 3.4%, 3.2 | 3.4%, 3.4 |

**Mistakes.** The study first drew payloads and losses from one generator, and joint decoding appeared to lose to
peeling on one row, which is impossible on the same arrivals. They now have separate generators. And we guessed that
recoding down six blind lossy hops would cost under 1.5 times one hop. It cost 1.63 times, since a relay cannot pass on
rank that it has not yet received. That test now compares with plain forwarding.
