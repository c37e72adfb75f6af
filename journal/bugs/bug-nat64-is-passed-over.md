# NAT64 was passed over by TCP, and beside a 169.254 address

- **Found by:** a model testing outside assumptions.
- **How it showed:** A laptop with only IPv6 got nothing from a first contact that it knew by an IPv4 address.
- **Cause:** Lanes had a look-up of their own, and any IPv4 route counted as working.
- **Fix:** Lanes use the same look-up as UDP. A route from a self-assigned address does not count towards a public one.
- **Test:** `test_nat64_is_used_for_tcp` and `test_nat64_is_used_beside_a_link_local_address`.
- **Cost:** None.
- **What failed:** The first fix went by `Address::scope`, which calls 169.254 a private network.
