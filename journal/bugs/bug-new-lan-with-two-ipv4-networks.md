# Machines on one LAN with different IPv4 networks did not find each other

**Found by** a model testing the network and seeds. One machine had 192.168.1.10/24. The other had 169.254.7.7/16, as after a lost DHCP lease.
Both had link-local IPv6 addresses. They had not met after 90 s. With no IPv4 address on the second, they met.

**Cause.** `Lan::find_segments` sent no IPv6 beacon on an interface that has an IPv4 address, and neither machine has a route to the other's.

**Fix.** Such an interface also announces its link-local address, in a beacon that names its IPv4 one. Only a receiver on another network takes it.
A plain second beacon had been ruled out, since every machine of an ordinary LAN would then be dialled at two addresses.
With IPv6 switched off, the two machines have no route to each other at all.

**Cost.** Twice as many beacons. Earlier releases drop the longer one.

**Test.** `test_peers_of_different_ipv4_networks_find_each_other` in `tests/system/test_lan.py`.
