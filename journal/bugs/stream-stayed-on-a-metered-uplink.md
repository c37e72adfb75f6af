# A stream stayed on a metered uplink after a brief failure

- **Found by:** a model testing the ways into the fleet, just after direct dials past a proxy were added.
- **How it showed:** A laptop had a free cable and a metered phone. After its first contact restarted, one lane went by the phone beside those through the proxy, and brought 2.6 MB of 30 that no allowance counted.
  After the proxy restarted, the whole stream stayed on the phone, spent the allowance and stalled. With no proxy, 20 s without the first contact put the stream on the phone for five minutes.
- **Cause:** A stream kept every lane that opened, and was weighed by the last. Nothing tried the proxy again, and only a timer the first uplink.
- **Fix:** A stream has one course, and closes lanes that take another. While the course is not its first choice, one lane tries that every 10 s.
- **Test:** `test_a_laptop_goes_back_to_its_proxy_and_keeps_no_lane_beside_it` and `test_a_stream_leaves_a_metered_uplink_once_the_free_one_works_again`.
- **Cost:** A laptop that has left its proxy behind dials it every 10 s while it sends. The metered link can still carry those 10 s of data, which are counted.
