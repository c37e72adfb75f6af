# A relay kept its memory for a segment that nobody could finish

**Found by** mixed fault seed 9088, in which a laptop behind two relays never got a version.

**Cause.** The first relay dropped a segment of which the second had a part. The laptop offered that part back, so the order never lapsed, and no other segment had room.
That takes a memory of very few segments. Real processes have not shown it.

**Fix.** An order that nobody holds, and that has gained nothing for 30 s, gives way to another.

**Test.** `MixedSeed` has that seed.
