# A dead uplink held up a publisher

- **Found by:** a model testing uplinks and metering.
- **How it showed:** It took 16 s to leave it, where 5 are promised.
- **Cause:** Only a peer that fetched expected to hear from outside, and any other waited 10 s more.
- **Fix:** One that serves a child outside is owed reports, and is as quick.
- **Test:** `PublishersUplink.IsLeftWithinSecondsOfItsDeath`.
- **Cost:** None seen. A publisher still sends by one uplink at a time.
- **What failed:** To drop the 10 s alone gained nothing, since the link had not yet pinged.
