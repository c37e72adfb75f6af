# A gateway waited for a segment that a faded member had claimed

**Found by** the matrix's `sites/gateway_fades`, once other fixes had changed its dice. The old code misses its limit of 72 s on
20 of 100 seeds, and had passed by the luck of the first 20.

**Cause.** A member whose link had faded to 50 kbit/s still claimed a segment. The new gateway left that one to it, and each
packet that trickled in restarted the 14 s after which claims are distrusted.

**Fix.** A gateway that has had packets of a version, now fetches nothing from outside, gets only a trickle, and waits for a member counts as behind, and so tries outside.

**Test.** That case. The worst of seeds 1 to 80 went from 126 s to 75 s.

**Cost.** Such a segment may cross the link twice.

**What failed.** Going by a piece's estimated time: it flickers, and a claimed segment may not be open at all. Without
the first condition, three tests that let a claim stand for 14 s at the start failed.

Two more cases failed in the same way, and the old code fails both on other seeds.

- `sites/hundred_members` let in over 1.15 copies on one seed in five. Repeats of a refusal carried a full list of near peers. They
  now carry five, as they did of far ones, and the median fell from 1.141 to 1.134.
- `weak/processor` overflowed a socket on about one seed in a hundred. A starved peer read a train of packets all at once, took its
  link for 25 times as fast, and kept that figure beside a queue of a second. Such a queue now ends the start, and brings the capacity down.
