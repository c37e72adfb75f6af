# Bug S6: nested seeds 1086 and 1089 had not finished

**Found by** a model measuring nested fleets, which stopped both at about four times their bound.

**Traced.** Given longer, both finish: 1086 after 299 s, or 4.9 times its bound, and 1089 after 156 s, or 2.0 times. These runs had the
fix for stranded casters. In 1086 the last peer hears of the version only after 282 s, and then needs 17 s. In 1089 it hears after 55 s.
Its only contact is the source, five or six lossy hops away, so we take the wait to be its first handshake. We did not confirm that.

**Not changed.** Neither is a stall. The other half of this bug, that a peer nearly stalls above about 60% loss, did not show in the one case that we tried:
one peer with three sources, 16 MB at 40 Mbit/s. It took 1.5 to 1.7 times its bound at 65 and 70% loss, and 1.8 to 2.1 at 80%, on three seeds each.

Nor did it show on real sockets. In `kestrel demo`, four peers with three sources took 1.32 times their bound at 65% loss, and 1.39 at 70%. One peer with a round trip of 600 ms and
70% loss in runs of six took 3.2 times. That is slow, but no stall.
