# Bug: short runs on a very thin link lost most of an index's packets

**Found by** the test `IndexPages.ArriveAlthoughNoLifeOfThePeerIsLongEnoughForOne`. The release's number is in the handshake, so raising it dealt the
simulator's dice afresh. The peer then needed 28 runs of 7 s, where it had needed 16, and the test allows 20.

**Cause.** At 16 kbit/s, a page's packets come only in the last two seconds of such a run. They were logged a second or two after they came, so most runs kept none.

**Fix.** A page's packet that comes over 400 ms after the one before is logged at once. The test is unchanged.

**Cost.** One small write for each such packet.

**Wrong guess.** Logging pages at every tick, with no first wait, was not enough: the last tick of a run comes too early.
