# Bug 45: after an outage, a peer never resumed an older version

**Found by** a model testing delivery.

**How it showed.** A laptop that had fallen back on version 1 lost its link for 15 s, and then had no version for good.

**Cause.** The outage left its holder with too many stalls to be counted on. Only a useful packet cleared them, and nothing
was requested of a version whose holder was not counted on.

**Fix.** Ten seconds after a parent's last rest, its stalls and broken offers fall to the most that is borne. One more failing
marks it again. Shunning for wrong data is separate, and does not fade here.

**Test.** `Outage` in `tests/sim/persistence_test.cpp`, seen to fail on the old code. Its first two forms passed there. It needs a
holder that is no first contact, and that has no packet of the newer version.

**Cost.** A holder that withholds is tried again every 10 to 30 s.
