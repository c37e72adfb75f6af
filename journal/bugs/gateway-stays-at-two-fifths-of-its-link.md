# A casting gateway can stay at two fifths of its link

**Open. Found by** a model testing camps.

**How it showed.** Seven laptops share 50 Mbit/s behind a link of 20, and one loses 55%. In four runs of 22 they took 57 to 64 s, and otherwise 39 to 44.
The cast filled the channel for a moment. The gateway then fetched at 40% of the link to the end, though the channel was half empty.

**Probable cause,** by reading. `Controller::try_to_compete` takes the cast's queue for a TCP flow's. The fetch keeps to its share while any queue shows, and the cast's bursts keep making one.

**Not tried.** Telling the controller that this peer casts. It would then yield to real TCP on the site's link.

**Test.** `SlowCastForALossyMember.DoesNotYetLeaveItsGatewayTheWholeLink`, which is expected to fail.
