# Withdrawn bundles held up every start

**Found by** a model testing a fleet with a long history. Beside 365 withdrawn bundles, a restarted laptop needed 20 s of a core.

**Cause.** To find what another fleet had left under its name, each withdrawal read every ledger and checked its signature.

**Fix.** The store reads all ledgers once anyway, and now notes the other fleets'. The same start took 2.8 s, and 0.8 s of processor time.

**Test.** `CostOfAStart.GrowsOnlyInProportionToTheWithdrawnBundles`, which was expected to fail before.
