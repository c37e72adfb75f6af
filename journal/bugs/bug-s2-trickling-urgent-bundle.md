# Bug S2: an urgent bundle that trickled in stopped all other delivery

**Found by** a model testing delivery. An urgent bundle that took 1% of a channel kept five laptops at 0% of another, and `status` said that no neighbour had it.

**Cause.** Any one packet of a more urgent version made a cast yield, and stopped unicast, for 1.5 s.

**Fix.** An urgent version earns four times its packets' airtime (`cast::Precedence`). Casters and members use that one rule. A bundle that waits for
a cast which is bringing another shows as receiving.

**Cost.** An urgent bundle that uses under a quarter of the channel now shares it. The three tests of urgent times pass unchanged.

**Test.** `OnOneChannel.AnUrgentBundleThatTricklesInLeavesTheRestToOthers` failed on 20 of 20 seeds before. The script's maps now take 8.4 s.

**Wrong guess.** The caster's own word that it is idle seemed enough. But it is not idle while it waits for its supply, nor while it yields.
