# A broadcast took all of `--up`

**Found by** a model testing the core. With `--broadcast 2mbit --up 1mbit`, a laptop on a wire to the box stayed at 0%.

**Cause.** Uploads get what casts leave of the cap, and a broadcast never ends.

**Fix.** It takes at most three quarters. The finder's laptop now has its 2 MB after 68 s.

**Cost.** A broadcast that was set to the whole cap takes a third longer.

**Test.** `CappedBroadcaster.StillServesItsNeighbours`.
