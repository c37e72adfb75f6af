# The cap on sending did not hold over TCP

- **Found by:** a model testing uplinks and metering.
- **How it showed:** A laptop sent 630 kbit/s under a cap of 200.
- **Cause:** Acknowledgments and TCP's headers were never charged.
- **Fix:** Both are, and a download over streams is slowed so that its acknowledgments fit.
- **Test:** `TheCapOnSendingLeavesRoomForTheAcknowledgments`.
- **Cost:** Over TCP, a download is at most about 12 times `up`.
