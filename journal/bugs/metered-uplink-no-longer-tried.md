# A metered uplink was not tried once an outage had lasted 40 s

**Found by** mixed seeds 58053 and 58263 of the fault suite. A laptop's first uplink is dead and its second is metered, and it never gets data again. Both seeds have a theft, which was a wrong lead.

**Cause.** `Paths::probe` and `Paths::probe_unreached` share `probed_at_`. The second sets it every 5 s while a version is wanted, even if it dials nothing. The first waits an eighth of the outage, so after 40 s its turn never comes, and it alone tries a metered uplink. This came with 485d239e, after 0.4.0.

**Fix.** The time is set only where `probe_unreached` dials. Both seeds then pass.

**Test.** `TwoUplinks.AMeteredOneIsStillTriedAfterALongOutageOfBoth`, which failed before.
