# A proxy's buffers carried data past the hours

- **Found by:** reading.
- **How it showed:** Behind a link of 2 Mbit/s, a proxy held 3.4 MB, all of which would cross after the hours had ended.
- **Cause:** Only an allowance limited how much a laptop asked of a stream.
- **Fix:** The last 15 minutes of the hours set the same limit: 3 s of what arrives, and 200 packets.
- **Test:** `test_a_laptop_whose_hours_end_soon_leaves_only_seconds_of_data_in_a_proxy`.
- **Cost:** That much can still come late, and so can what a proxy holds of a laptop's own sending. In those minutes a stream with 600 ms and 30% loss is a quarter slower (203 s against 163, one run).
- **What failed:** The first fix kept the limit during all the hours.
