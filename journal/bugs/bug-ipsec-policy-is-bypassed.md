# A second uplink bypassed IPsec that has only a policy

**Found by** a model testing uplinks.

**Cause.** The VPN rule asked only the routes. A policy selects by the first uplink's address, so a packet from the second one's did not meet it. Only root may read the policies.

**Fix.** A policy applies to a UDP socket that connects, and not to a question about a route. An address may take another uplink only if both give the same MTU.
The kernel tells nobody but root of a new policy, so a machine with several uplinks asks again every 2 s.

**Test.** `tests/system/test_uplinks.py`, `test_nothing_bypasses_a_policy_of_ipsec`. As an expected failure it had asked for delivery through a tunnel that was down, which no fix could give.

**Not tried.** The test machine's kernel has no ESP. So only a tunnel that is down was tried, where the socket has the loopback device's MTU. That one which is up lowers the MTU is from `xfrm_mtu`.

**Still open.** A new policy can be bypassed for 2 s. A policy that selects by the peer's own port or by TCP alone is not seen. Nor is one for IPv6 while its tunnel is down, if the route has an MTU of its own.
