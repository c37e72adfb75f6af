# A broadcaster's packed segments kept a bundle out

**Found by** a model testing the core.

**How it showed.** A bundle stuck that fitted without their 15 MB.

**Cause.** They were never offered as room.

**Fix.** They are, and go with the patches.

**Test.** `Rooms.PackedSegmentsThatAreKeptForServingGoForABundleThatThenFits`.

**Cost.** That broadcaster then packs each segment anew in every round.
