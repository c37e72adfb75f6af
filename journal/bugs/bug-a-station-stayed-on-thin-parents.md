# A station stayed on thin parents, beside an idle source

**Found by** a model that tested a hub with faults. One station finished 164 s after all the others.

**Cause and fix.** Its budget had fallen to what thin parents gave, and the source's share of that was too small to show more. [The entry](../design/swarm/thin-parents.md) has that and four more causes, with the rules and what failed.

**Tests.** `StationsWithThinUplinks.AllReturnToARestartedHub`, `ThinUplink.TakesChildrenUntilEachGetsNoMoreThanItCanPassOn` and `Fetching.GrantsLittleToAParentThatPromisesFarLessThanAnotherHoweverLowTheBudget`.

**Cost.** A hub serves more children at once. Its memory stayed under 90 MB for 120 stations.
