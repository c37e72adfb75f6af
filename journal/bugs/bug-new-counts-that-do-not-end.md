# Counts that did not end: many watchers, and peers that keep restarting

**Found by** two models, one testing the go and one recording a fleet under faults.

## Twenty watchers at once

**How it showed.** With 51 real peers at 35% loss, 14 of 20 simultaneous `kestrel fleet` commands were still counting after 90 s. A rerun gave 13.

**Cause.** A peer serves eight watches, and chose them by age. Of watches of one age it kept those that it had heard of first, so each had a part of the fleet
and none could end. They broke the tie by starting again at random, which also cost a waiting watcher its place.

**Fix.** Every peer serves the eight lowest watch numbers. The ages and the starting again are deleted. All 20 commands then gave go, within 67 s.

**What failed.** Ages with the number as a tie-break within 10 s. It cured watchers that began together, but peers see an age a few seconds apart, so they disagreed
where the window ended. With simulated watchers a second apart, the first eight answers took 28 to 134 s, against 35 to 85 s before and 29 to 48 s by number alone.
Waiting 9 s and not 5 s before a watch counts as abandoned was faster in the simulator, where no watcher leaves, and slower with real commands (78 s).

**Test.** `OfManyWatchersThatBeginTogetherAFullSetIsSoonServed`. Before, 19 of its 20 seeds took over two minutes.

**Cost.** With more than eight watchers, a command can take the turn of one that came earlier, which then says that it is counting. The command still gives up after 90 s
without a turn, so a much larger crowd should share a page.

## Peers that keep restarting

**How it showed.** Under a storm of faults, three commands were still counting at 70 s. That run was not traced. In the simulator, with 200 peers at 35% loss and a
restart every 2 s, 6 of 20 counts had not ended after 300 s.

**Cause.** A count ended only at an instant when no card was on its way anywhere. Each restart has a branch sent again, so there was no such instant.

**Fix.** After the 40 s in which the first wave is called and given up on, each branch need only have been whole within the last 15 s, and lack at most 32 entries. A branch
that has never been whole is waited for as before. The same counts then took 42 to 50 s, and each listed every peer.

**Test.** `ACountEndsWithEveryPeerThoughTheyKeepRestarting`, which fails for 16 of its 20 seeds without the fix.

**Cost.** A card that has not arrived in 40 s, and that moves to a branch that was whole, is no longer waited for.
