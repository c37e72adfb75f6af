# A metered uplink was not tried beside two dead free ones

**Found by** a model testing the clients.

**How it showed.** After an outage of 100 s, a laptop with three uplinks did not try its phone in 150 s. With two, it took 9 s.

**Cause.** [The earlier fix](metered-uplink-no-longer-tried.md) left `Paths::probe_unreached` setting the time that `Paths::probe` waits on, if there is a second free uplink.

**Fix.** Each has a time of its own.

**Test.** `TwoUplinks.AMeteredOneIsAlsoTriedBesideTwoFreeOnesThatAreDead`.
