# A path that dropped full packets was kept beside a sound one

**Found by** a model testing the core. A laptop that first met the holder through such a tunnel stayed at 0% after both had joined one LAN.

**Cause.** A new connection to the same run was dropped while the old one answered pings, which are small.

**Fix.** A connection that has proved too narrow gives way to one by another address. The finder's case now takes 22 s.

**What failed.** Moving the old connection to the new address delivered nothing in the test. We took the reason to be that each end follows the other's last datagram back.

**Cost.** None seen. A path that is only thin is still kept beside a faster one, which costs time.

**Test.** `Connected.LeavesANarrowPathForAnotherAtWhichTheSenderAnswers`.
