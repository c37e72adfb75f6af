# Bug 14: GO beside a running laptop with a modified copy

**Found by** a model testing the fleet's view. At 35% loss, 21 of 255 questions got GO. A fade of 3 s on a 600 ms link did it every time.

**Cause.** The count ended 3 s after the list last grew. A laptop that had not yet joined the tree was then judged by the card in
the watcher's saved roster. Its keeper had the newer card, but passed it on late, and never if the laptop answered a call.

**Fix.** The count is now an echo. Each peer tells its parent that more is to come until every neighbour has reported to it, has
shown that another parent has its card, or has been silent for 6 s. In the last case a keeper hands over the card that it holds.
The separate call of the keepers is gone. A keeper also passes on at once a card that has lost a copy. A row that only the saved roster
has gives its peer 8 s to connect. The number of outstanding entries was the larger of two sums, which could hide one. It is now exact.

**Tests.** `tests/census/fresh_count_test.cpp`, and the first of `tests/system/test_fresh_go.py`, which fails on 087e4df.

**Cost.** Measured with 200 real peers on loopback, 35% loss and 100 ms, in one run each. The machine was busy for the first and idle for the second. Each answer is GO.

| Question | Before | After |
|---|---|---|
| All running, five new watchers | 10.0 to 19.6 s | 12.1 to 16.6 s |
| Half stopped, a watcher that had seen them | 13.6 s | 22.9 s |
| The rest killed, likewise | 5.5 s | 12.8 s |
| 90 s later | 3.8 s | 8.8 s |

A watcher that had never looked got no go after the laptops were off, before or after: it knew 158 and 159 of 200 with half stopped,
since the others' keepers had stopped too. With 5,000 simulated peers and 50 deaths a minute, the count took 44 s and not 40, and 2.2 MB and not 1.4.

**Not chosen.** Having keepers hand over every card at the start would send each card four times, and would not wait for a camp
whose cards are all kept inside it.

**A wrong guess.** At first only the first 30 s of a watch waited for neighbours, for fear that newcomers would keep a large count open.
`DoesNotSettleWhileCardsAreHeldUp` failed: a wave that starts late needs the wait as much. With no limit, and each
awaited neighbour counted as an entry, 5,000 simulated peers did not settle in the time given. Now only connections from the first 20 s are
awaited, and a peer that waits counts as one entry.

**What remains.** A laptop that changes while it is cut off from all its keepers counts by its last word, like one that is off.

## A loss that its keepers forgot

A keeper held its cards in memory, and saved bad news only at a clean stop, for a watcher on its own machine. After a kill, or for a watcher
elsewhere, an older saved list gave GO. So it did after 24 hours, when the keeper forgot the loss and the watcher's list did not forget the copy.

**Fix.** A keeper writes its cards after each change, off the loop, and speaks for them again after a restart. Bad news lasts until its version is
passed, and a peer that merely connects no longer erases it. The saving at a stop is deleted. A keeper's ages can now rest on its calendar, so the
order of two runs that keepers tell of needs support too (bug 25).

**Tests.** `tests/system/test_kept_cards.py`, and the `Keeper` tests in `fresh_count_test.cpp`.

**Cost.** One small synced file is rewritten when a kept card that is not ready changes, or a peer goes, at 500 kB/s at most. A keeper that is killed
within that one write has the list from before it. A laptop that was retired while unfinished stays on the list as silent until the next version.
