# A relay was accused after it had opened the version again

**Found by** the fault suite, on seed 277, after other changes had shifted its timing.

**Cause.** An honest laptop passed on a liar's mixes, and retracted the segment. It then closed the version, opened it again, and soon held the segment. Its child kept the retraction in the offer, which the close had erased.
It found the wrong mixes only later, and judged them by the new offer.

**Fix.** Packets are judged only by the offer under which they came.

Reading the code showed a second way to the same accusation. A started segment that the store then finds, as by a patch, became held with no decoding and no retraction. It is now retracted first.

**Tests.** `Fetching.HoldsNoEarlierMixesAgainstARelayThatHasClosedTheVersionSince` and `Serving.RetractsAStartedSegmentThatIsThenFoundOnTheDisk`.

**Cost.** One note to each neighbour for such a segment. A liar that closes the version escapes as one that retracts does, and is still doubted.
