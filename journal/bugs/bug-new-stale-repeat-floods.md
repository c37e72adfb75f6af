# A stale repeat flooded the fleet, and a restart forgot a fresh one

- **Found by:** A model testing the verdict, in the fix for [bug 17](bug-17-ignored-publication-gets-go.md).
- **How it showed:** After a repeat, a colleague's next version and a restart, idle traffic on a slow link rose from 1.2 to 16 kbit/s
  for each peer, and stayed there. Also, a peer that had restarted no longer passed a repeat on, which left a false NO-GO.
- **Cause:** A peer took in a repeat of an outdated version, passed it on, and erased it a moment later. So it was news again when it
  came back. And only `publish` read `NAME.heard`.
- **Fix:** The test that erases a stale repeat also keeps it out. At its start a peer reads the repeats of each bundle's newest version.
- **Tests:** `RepeatRelay.AStaleRepeatDiesOutOnASlowLink`, and `test_a_restarted_peer_still_passes_a_repeat_on` in `test_last_word.py`.
- **Cost:** A peer that has such records reads its ledgers once more at its start.
