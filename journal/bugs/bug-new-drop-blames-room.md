# `discarded` blamed a lack of room on a roomy disk

**Found by** a model testing the network.

**How it showed.** Under a stream of versions, nine `discarded` events said only "its room is needed for another version", though the disk had plenty.

**Cause.** A peer drops an unfinished version when its disk is full, and also when it has more than four of them. Both gave that one reason.

**Fix.** In the second case the reason begins with "a peer keeps at most 4 other unfinished versions of a bundle".

**Test.** `Succession.TheReasonForADropTellsTheLimitOnUnfinishedVersionsFromAFullDisk`.

**Cost.** None.
