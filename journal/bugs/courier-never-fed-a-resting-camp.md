# A finished courier never fed a camp that was at rest

**Found by** an earlier round of testing. It was a known issue.

**How it showed.** A courier with its own modem joined a camp's LAN with a newer version. Both heard each other's beacons, and nothing happened until a restart.

**Cause.** A beacon only adds a spare address, and a resting peer dials no spares.

**Fix.** A resting peer dials an address the first time that it hears its beacon on that LAN. In a large site each member does so by chance, so that about four do.

**Test.** `AnIdleCamp.IsFedByAFinishedCourierThatItHasNeverMet`.

**Cost.** A few handshakes on the LAN for each machine that appears. Beacons are thinned, so the members of a large camp hear of each other over many minutes, and pay that once.
