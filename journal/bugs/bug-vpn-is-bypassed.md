# A VPN was bypassed

- **Found by:** a model testing uplinks and metering.
- **How it showed:** With a VPN over PPP, or on a tap device, 14 of 20 MB came beside it.
- **Cause:** The lack of `IFF_BROADCAST` was taken to mean a tunnel.
- **Fix:** Only what the main table's default route sends by a plain interface may take another uplink. See [the
  design](../design/net/the-link-decides-the-toll.md).
- **Test:** `test_nothing_bypasses_a_vpn_that_looks_like_ethernet`.
- **Cost:** Without NetworkManager, a preferred PPP link is used alone. My first try asked for a unicast address of a probe with port 0, and so
  allowed no choice at all.
