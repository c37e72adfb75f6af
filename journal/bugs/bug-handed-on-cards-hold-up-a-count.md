# Cards that were handed on hold up a large fleet's count

**Found by** a model running [1,000 real peers with a long past](../design/testing/a-thousand-laptops-with-a-past.md). **Open.**

**How it showed.** After a delivery under faults, a new watcher had all 1,000 rows within 20 s, and listed them as verified. But `kestrel fleet` said "The fleet is still answering" until its time ran out, in five counts of five. There was no go, and no wrong one.

**Cause.** A watcher with added prints showed that the tree still had 95,000 entries to send, and that this fell by 135 a second. That is about what a parent's grant of 96 kB/s allows.
The rest is from reading and from the simulated fleet, since the peers' stores of cards were not examined. A laptop that restarts unfinished lodges its cards with its keepers. Each hands them towards an anchor, and every peer on the way keeps a copy for a day or more.
At each count, each of them sends all its copies. With 600 simulated peers, one restart each took a count from 0.16 MB to 2.6 MB, and twenty versions after it to 3.8 MB.

**What failed.** The first guess was that the watcher was short of processor time. It does use half a core with 120 bundles, but it had every row. The second was that later cards take other paths, and so leave the earlier ones behind.
Always choosing the same heir ([the patch](bug-handed-on-cards-hold-up-a-count.patch)) saved only 10 to 32%.

**What to try.** A peer need not send a card for which its parent in the tree has given a receipt on this connection. It must send it when it takes another parent, and receipts are not saved over a restart.
Dropping repeats at each hop would not be enough, since a first contact with hundreds of children must still take them all in.

**Test.** `HandedOnCards.DoNotYetCostACountOnlyACopyOrTwoEach`, an expected failure.
