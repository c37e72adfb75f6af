# A trial with a patch never passed a machine between

- **Found by:** a model testing the ways into the fleet, with random commands in a fleet that had only TCP.
- **How it showed:** A small update for one laptop stayed at "no neighbour has the missing parts", if it had to pass a first contact that held the version before.
- **Cause:** The first contact heard of the patch, and held the version back until its store had weighed that. But the store has no say in a relayed version, so it never answered.
- **Fix:** A relayed version is not held back for a patch.
- **Test:** `test_also_a_trial_with_a_patch_for_the_version_that_it_holds`.
- **Cost:** None. The patch itself is still not relayed, so such a trial costs its changed segments.
