# IPv6, TCP and callers took a metered link beside a free one

- **Found by:** a model testing uplinks and metering.
- **How it showed:** The phone or reserve link carried whole bundles, uncounted.
- **Cause:** The node had one flag for the machine, and lanes were tied to no interface.
- **Fix:** Each neighbour has the toll of its own link, and is moved off a metered one. Lanes take the uplink in use.
- **Test:** `test_ipv6_does_not_take_a_metered_uplink_beside_a_free_one`, `test_a_caller_at_a_metered_address_is_moved_to_the_free_one` and
  `test_a_stream_takes_the_free_uplink_and_leaves_it_for_a_vpn`.
- **Cost:** Such a handshake takes 1.5 s longer. Closing the connection was not enough, since only the same address was dialled again.
