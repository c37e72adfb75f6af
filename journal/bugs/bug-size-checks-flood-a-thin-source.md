# Size checks flooded a thin source

- **Found by:** the matrix case `relaying/thin_sources`.
- **How it showed:** The median share delivered in 45 s fell from 0.28 to 0.16. On seed 1, the sources' queues dropped
  about 90% of what they sent in the first nine seconds, and the median peer had its first percent after 24 s. With
  symbols of 1,088 bytes, which are not asked about at once, that took 7 s.
- **Cause:** Since cbee6a35, a path's first full datagram is asked about at once, and each miss sent a filler at once.
  Fillers are outside rate control. Those to 50 peers kept an uplink of 0.2 Mbit/s full, and so caused more misses.
- **Fix:** After a miss on an unproven path that has had fewer than ten datagrams a second, the next question waits
  for new data.
- **Test:** That case. On seeds 1 to 6 it delivers 0.34 (median) and 0.23 (worst), with a useless share under 0.008.
- **Cost:** A path that is both thin and narrow may be found out later. For 0.5 MB at 0.25 Mbit/s, with an MTU of 1,200
  and 30% loss, two seeds of six were slower: from 1.20 to 1.53 times the bound, and from 1.28 to 1.33. At 20 Mbit/s no
  seed changed.
