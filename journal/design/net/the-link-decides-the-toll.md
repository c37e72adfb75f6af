# The link decides what is counted, and the route what may be moved

**Counting.** The host answers one question, `Wire::carrier`: is the link that carries this address metered, and is the address on the LAN, routed or
beyond? `node::Tolls` asks it for each neighbour and cast, four times a second, and counts all data there. A packet costs one test of two flags.
The host does not count by itself, since it cannot tell sealed data from reports, nor a member from an outsider on one segment.

**VPNs.** A datagram or lane may leave by another uplink only if the main table's default route would send it by a plain interface. The kernel tells of
each change of routes, so nothing waits for a look. Tap and PPP devices may be either VPNs or real links. They are never left, unless NetworkManager
names a modem or an Ethernet port behind them. They inherit a meter if another link has a route to one host, which a VPN needs for its server.

**A metered link beside a free one.** No bundle passes by it while an outsider is heard by the free one. One with a private address
does not count while every way towards the first contacts is metered. Its handshakes wait 1.5 s, and a connection
that would carry a bundle is made afresh, at gaps that grow from 5 s to 10 minutes. To refuse such connections would have cut off a caller that
has no other way, from withdrawals too.

**The end of an allowance.** A request's need includes what is on its way, so needs are cut to what is left. A cap on the rate would not have
emptied a proxy's buffer.

**IPsec with only a policy** is seen by a connected socket's MTU. [Its entry](../../bugs/bug-ipsec-policy-is-bypassed.md) has the details.
See `test_nothing_bypasses_a_policy_of_ipsec`.
