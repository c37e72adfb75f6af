# Bug: a listener that had begun a patch ignored the broadcast for good

**Found by** a model testing the core. A site's two-way link failed while a patch was coming over it. The site then heard 9.6 copies of the version, and took nothing.

**Cause.** A patch was given up only if a connected neighbour offered the segments.

**Fix.** A broadcast counts as another way to the segments. It has no cost that we know of.

**Test.** `Broadcast.TakesThePlaceOfAPatchWhoseLinkHasFailed`. The script's listener now needs 1.0 copies.
