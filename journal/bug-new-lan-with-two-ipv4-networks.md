# Machines on one LAN with different IPv4 networks do not find each other (open)

**Found by** a model testing the network and seeds. One machine had 192.168.1.10/24. The other had 169.254.7.7/16, as after a lost DHCP lease.
Both had link-local IPv6 addresses. They had not met after 90 s. With no IPv4 address on the second, they met.

**Cause.** `Lan::find_segments` sends no IPv6 beacon on an interface that has an IPv4 address, and neither machine has a route to the other's.

**Not tried.** An IPv6 beacon beside each IPv4 one. Every machine on every ordinary LAN would then be announced at two addresses, and dialled at both.
The simulator does not model discovery, so the effect
on neighbours and sites could not be checked at scale. That risk to every LAN was judged greater than this stall.

**Test.** `test_peers_of_different_ipv4_networks_find_each_other` in `tests/system/test_lan.py` is expected to fail.
