# A count asks only for the cards that it lacks

**The problem.** [Each keeper sent all its cards to every watcher](../../bugs/bug-handed-on-cards-hold-up-a-count.md), and a fleet with a past keeps a hundred copies of each, most of them outdated.
The copies must stay, since any one may be the last word of a laptop that went off unfinished.

| Option | Result |
|---|---|
| Leave out a card for which the parent has given a receipt | Not built. A count's parent is seldom the neighbour that took the card, and most connections lie dormant or are new |
| Leave it out if the taker is anywhere in the count | Not built. The taker may die before its cards are through, and two peers may each rest on the other |
| Leave it out if an anchor has given a receipt, and is in the count | Not built. Each restart of the office voids all receipts, so every card would be handed on again |
| Forget a card once an anchor has it | Not built. A count without the office would lose laptops |
| **Mention each card in about 25 bytes. Each hop drops repeats, and the watcher asks for what it lacks** | Below. It keeps no state between counts, and rests on no receipt |

The watcher's count does not end while it lacks a card that was mentioned. If that card is bad news and its only keeper dies just then, there is no go in that watch until the keeper or the laptop is back.
Good news [is waited for only about 40 s](../../bugs/bug-a-brief-visit-ended-a-watch-for-good.md).
A damaged card would hold up every count in that way, so keepers now check the signature of each deposit and of each card in their file.

An anchor sends its cards unasked too, which spares most counts a round of requests. Once a count has ended, news goes whole, so that it cannot wait behind a go.

## Figures

All are from the simulated fleet of `tests/census`, with 120 bundles, 28% loss, round trips of 300 ms and about 14 neighbours. Its links have no limit of rate. There was one run of each.

| Fleet | Kept cards | Rule | Count | At the watcher |
|---|---|---|---|---|
| 1,000 with no past | 0 | Mentions | 13 s | 1.0 MB |
| 1,000, each restarted four times unfinished | 168,000 | Before | Not ended after 600 s | 78 MB |
| | | Mentions | 43 s | 3.1 MB |
| | | And the gain | 42 s | 3.0 MB |
| The same, with the office and 300 others off | 142,000 | Mentions and the gain | 42 s | 2.3 MB |
| 5,000 with no past | 0 | Mentions | 22 s | 4.8 MB |
| 5,000, with outdated cards dealt out and no anchor | 476,000 | Mentions | 100 s | 8.5 MB |
| | | And a later mention takes the place of one that waits (not kept) | 100 s | 7.6 MB |
| | | And the gain in its place | 28 s | 7.9 MB |
| 5,000, each restarted twice unfinished | 393,000 | Mentions | 239 s | 12 MB |
| | | And the gain | 113 s | 11 MB |
| 1,000 with such a past, and 50 restarts a minute in the count | 70,000 | Mentions and the gain | 58 s | 3.1 MB |

The *gain* is that any parent, and not only the watcher, grants twice what reaches it. Without it, one peer near the watcher took in 9 MB at 96 kB/s.

**What still costs time.** The cards of the 1,000 are in after about 10 s. But the fleet is still handing cards on, four a second from each peer, and each arrival is mentioned afresh. So the count ends only after 40 s, when small gaps are no longer waited for.
An anchor also sends the kept cards of peers that answer, which is a second copy of each through one edge. That is probably most of the 113 s, and `kestrel fleet` without `--wait` gives up on 5,000 after 115 s.
The next thing to try is that an anchor only mentions its cards too. The first contact of those 5,000 took in 106 MB during the count, probably mostly cards that were still being handed on.
