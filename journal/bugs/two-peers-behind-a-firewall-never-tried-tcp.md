# Two peers behind one firewall never tried TCP

**Found by** a model testing delivery, and by mixed seeds 31135, 31893 and 770061.

**How it showed.** A firewall let only TCP out. Behind it, a second first contact and a laptop reached each other by UDP, and neither ever heard of the bundle.

**Cause.** `Fallback` asked one question for the whole fleet: does any outsider answer by UDP? Any answer kept it from streams. In seed 31893 the answer came from a
first contact that was revoked.

**Fix.** It also asks for each first contact. One that has left dials or pings unanswered for 10 s is dialled by its stream, if no data is coming, and the peer either wants
some or has nobody nearer to an anchor. The stream stays until that contact answers by UDP. While no stream answers, the other unmetered uplinks are tried too.

**Test.** `BehindOneFirewall.*`, and those seeds in `WithNoWayToAHolder/MixedSeed`.

**Cost.** While a first contact is off, the other first contacts, the publishers and starved laptops dial its TCP port as often as its UDP port. Idle laptops do not.

**A wrong guess.** At first only anchors and starved peers did so. In seed 31893 the laptop had no neighbour and its site did not let it fetch outside, so it was neither.
