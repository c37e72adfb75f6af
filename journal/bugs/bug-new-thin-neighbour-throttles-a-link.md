# A neighbour's thin uplink throttled a sound link for 20 s

**Found by** `Beam.ThatIsNotDeliveredCostsLittle`, once an unrelated change had dealt its dice afresh. A camp fell from 4 Mbit/s to 0.15, and took 52 s for the usual 36.

**Cause.** For a moment its only parent was another camp, whose uplink overflowed. The peer took that for its own link's limit.

**Fix.** Overflow at under a quarter of what a downlink has lately carried is not put down to that link.

**What failed.** We first suspected the cast. Forty seeds showed much the same spread before and after the day's changes.

**Cost.** None seen in the matrix.

**Test.** The same test, unchanged.
