# A VPN that was reached by IPv6 counted as free

- **Found by:** reading.
- **How it showed:** With only IPv4 on the free uplink and IPv6 on the phone, a VPN to an IPv6 server passed the allowance.
- **Cause:** Only the best default route was taken to lie beneath a tunnel, and IPv4's came first.
- **Fix:** The best of each family is.
- **Test:** `test_a_vpn_that_is_reached_by_ipv6_is_as_metered_as_the_link_that_has_ipv6`.
- **Cost:** On such a pair of links, a VPN that really goes by IPv4 counts as metered too. Only root could tell which it is.
