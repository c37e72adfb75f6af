# A metered uplink that passed UDP hid a free one that passed only TCP

**Found by** a model testing the clients.

**How it showed.** The cable was dead at the start, or the first contact was off for 70 s. UDP then went by the phone, which spent the allowance, and the download stopped for the day. 0.4.0 does the same.

**Cause.** Free uplinks were probed only by UDP, and no stream is wanted while UDP answers.

**Fix.** While a peer on a metered uplink wants a version, each probe also dials a stream. If that answers by a free link, the peer leaves the metered uplink.

**Test.** `test_a_metered_uplink_that_passes_udp_is_left_for_a_free_one_that_passes_only_tcp`.

**Cost.** While the free uplink stays dead, those dials can go by the metered one, every 10 to 30 s. A peer that is idle or only sends makes none, so it stays, and up to 30 s of its next download still go by the metered link.
