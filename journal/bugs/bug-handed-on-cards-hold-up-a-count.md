# Cards that were handed on hold up a large fleet's count

**Found by** a model running [1,000 real peers with a long past](../design/testing/a-thousand-laptops-with-a-past.md).

**How it showed.** After a delivery under faults, a new watcher had all 1,000 rows within 20 s, and listed them as verified. But `kestrel fleet` said "The fleet is still answering" until its time ran out, in five counts of five. There was no go, and no wrong one.

**Cause.** A watcher with added prints showed that the tree still had 95,000 entries to send, and that this fell by 135 a second. That is about what a parent's grant of 96 kB/s allows.
The rest is from reading and from the simulated fleet, since the peers' stores of cards were not examined. A laptop that restarts unfinished lodges its cards with its keepers. Each hands them towards an anchor, and every peer on the way keeps a copy for a day or more.
At each count, each of them sends all its copies. With 600 simulated peers, one restart each took a count from 0.16 MB to 2.6 MB, and twenty versions after it to 3.8 MB.

**What failed.** The first guess was that the watcher was short of processor time. It does use half a core with 120 bundles, but it had every row. The second was that later cards take other paths, and so leave the earlier ones behind.
Always choosing the same heir ([the patch](bug-handed-on-cards-hold-up-a-count.patch)) saved only 10 to 32%.

**Fix.** [Peers mention the cards that they keep, and the watcher asks for those that it lacks](../design/fleet/mentions.md). A simulated fleet of 1,000 with 168,000 kept cards had not ended its count after 600 s and 78 MB.
It now takes 42 s and 3 MB.

**A wrong go that came to light.** A peer forgot a gone entry once its parent had confirmed it. If that parent died before it had passed the entry on, only another keeper's copy could save the count.
With cards that one or two peers keep, and up to eight deaths in the count, the old rule failed the new test on 97 seeds of 100. A peer now repeats its mentions to each new parent.

**Tests.** `tests/census/handed_on_cards_test.cpp`.
