# Bug S3: a broadcast never sent one bundle while another was updated often

**Found by** a model testing delivery. A listener heard 163 MB of 25 MB of bundles, and had nothing of one.

**Cause.** An interrupted pass began again from nothing, and kept its place at the front.

**Fix.** A pass goes on where it was. Every version gets a pass in each round, and a bundle's new versions go first for at most two passes of the largest in a round.

**Cost.** The third full-size version of one bundle in one round waits until the others have had their pass.

**Test.** `Broadcast.GivesEachBundleItsTurnHoweverOftenAnotherIsPublished`. The script's listener has everything after 23 s.

**Wrong guess.** Resuming seemed to be all. But a bundle that is replaced before its own pass ends is always new, and would still starve the rest.

**What failed.** A model testing the fix found that a version whose index outweighs all data used up that time by itself, and never got through its index.
Only the time of a bundle's other versions now counts against it (`Broadcast.SendsAnIndexThatOutweighsAllData`).
