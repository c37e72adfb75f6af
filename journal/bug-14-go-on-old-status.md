# Bug 14: GO beside a running laptop with a modified copy

**Found by** a model testing the fleet's view. At 35% loss, 21 of 255 questions got GO. A fade of 3 s on a 600 ms link did it every time.

**Cause.** The count ended 3 s after the list last grew. A laptop that had not yet joined the tree was then judged by the card in
the watcher's saved roster. Its keeper had the newer card, but passed it on late, and never if the laptop answered a call.

**Fix.** The count is now an echo. Each peer tells its parent that more is to come until every neighbour has reported to it, has
shown that another parent has its card, or has been silent for 6 s. In the last case a keeper hands over the card that it holds.
The separate call of the keepers is gone. A keeper also passes on at once a card that has lost a copy. A row that only the saved roster
has gives its peer 8 s to connect. The number of outstanding entries was the larger of two sums, which could hide one. It is now exact.

**Tests.** `tests/census/fresh_count_test.cpp`, and the first of `tests/system/test_fresh_go.py`, which fails on 087e4df.

**Not chosen.** Having keepers hand over every card at the start would send each card four times, and would not wait for a camp
whose cards are all kept inside it.

**A wrong guess.** At first only the first 30 s of a watch waited for neighbours, for fear that newcomers would keep a large count open.
`DoesNotSettleWhileCardsAreHeldUp` failed: a wave that starts late needs the wait as much.

**What remains.** A laptop that changes while it is cut off from all its keepers counts by its last word, like one that is off.
A keeper without `--http` forgets the cards when it restarts.
