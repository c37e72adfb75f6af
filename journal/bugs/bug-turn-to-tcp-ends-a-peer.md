# A peer ended when it turned to TCP with no thread or descriptor to spare

- **Found by:** models testing the limits, and uplinks.
- **How it showed:** SIGABRT, or exit code 1, a few seconds into an outage.
- **Cause:** The first datagram to a stream made the lanes' loop and thread, and nobody caught their exceptions. The loop's descriptors were opened later still, on its own thread.
- **Fix:** `Lanes::start` opens them all at once, and may fail. The datagram is then lost, `status` says why, and the next one tries again. Every other thread that starts late was already allowed to fail.
- **Test:** `test_ways_in.py`, the two that end in `outlives_an_outage`.
- **Cost:** None.
