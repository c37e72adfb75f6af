"""Casts over the kernel's own multicast, between namespaces that have no way out.

Whether a cast pays is judged by timing, and that is the simulator's to test. Here the caps settle it: the laptops can
pass next to nothing on, and the source's is too low for it to time anything. Under those caps the bundle cannot arrive
within the tests' patience.
"""

import json

import pytest
from harness import kestrel, status_text, wait_until, write_random
from test_narrow_paths import fragments_made

# The ports that the operator's guide names.
FIREWALL = "table inet guide { chain in { type filter hook input priority 0; udp dport != 7399-7400 drop; }; }"
NETWORKS = {"ipv4": ("192.168.7.{}", "/24"), "ipv6": ("fd00:7::{}", "/64")}


class Hangar:
    """A source that is the switch of its LANs, and has its default route elsewhere."""

    def __init__(self, fleet, lab):
        self.fleet, self.lab, self.bundle = fleet, lab, fleet.folder / "maps"
        self.office = lab.namespace()
        self.office.add_dead_end("wan", "10.9.0.1/24", gateway="10.9.0.2")
        self.office.count_udp("oifname wan ip daddr 224.0.0.0/4", hook="output")
        self.office.nft(FIREWALL)
        self.source = fleet.machine()
        self.source.publish(write_random(self.bundle, 16_000_000))
        self.laptops, self.hosts, self._contacts = [], [], []

    def add_lan(self, name, network, prefix):
        self.office.add_switch(name, network.format(1) + prefix)
        for number in range(2, 5):
            host = self.lab.namespace().plug(self.office, name, network.format(number) + prefix)
            host.nft(FIREWALL)
            self.hosts.append(host)
            self.laptops.append(self.fleet.machine())
            self._contacts.append(network.format(1))

    def start(self, *options):
        common = ["--no-lan", "--site", "hangar", *options]
        self.office.start(self.source, *common, "--up", "350kbit").wait_for("complete")
        for laptop, host, contact in zip(self.laptops, self.hosts, self._contacts, strict=True):
            host.start(laptop, *common, "--up", "60kbit", peers=[contact])


@pytest.fixture
def hangar(fleet, lab):
    return Hangar(fleet, lab)


def gains_from_a_cast(progress):
    return progress["packets_innovative"] > progress["packets_received"] - progress["packets_cast"]


def test_a_holder_casts_on_each_of_its_lans_and_nowhere_else(hangar):
    for name, network in NETWORKS.items():
        hangar.add_lan(name, *network)
    hangar.hosts[0].count_udp("ip daddr 224.0.0.0/4 ip ttl > 1")
    hangar.start()
    for laptop in hangar.laptops:
        laptop.wait_for("progress", gains_from_a_cast)
    assert hangar.office.counted() == hangar.hosts[0].counted() == 0


@pytest.mark.parametrize("network", NETWORKS)
def test_a_cast_fits_a_narrow_lan_with_no_fragment(hangar, network):
    hangar.add_lan("lan", *NETWORKS[network])
    hangar.office.ip("link set lan mtu 1280")
    hangar.start()
    for laptop in hangar.laptops:
        laptop.wait_for("progress", gains_from_a_cast)
    assert fragments_made(hangar.office) == 0


def test_a_routed_group_serves_distant_sites(hangar):
    hangar.add_lan("beam", *NETWORKS["ipv4"])
    options = ["--no-lan", "--multicast", "239.74.0.1"]
    hangar.office.start(hangar.source, *options, "--multicast-interface", "beam", "--site", "hq", "--up", "350kbit")
    for laptop, host in zip(hangar.laptops, hangar.hosts, strict=True):
        host.nft("add rule inet guide in ip protocol udp ip ttl 1 drop")  # as a router would
        host.start(
            laptop, *options, "--site", laptop.folder.name, "--link-rtt", 200, "--up", "60kbit", peers=["192.168.7.1"]
        )
    for laptop in hangar.laptops:
        laptop.wait_for("progress", gains_from_a_cast)


def test_status_says_why_there_is_no_cast_and_then_who_is_on_it(hangar):
    hangar.add_lan("lan", *NETWORKS["ipv4"])
    for host in hangar.hosts:
        host.nft("add rule inet guide in udp dport 7399 drop")
    hangar.start()
    source, laptop = hangar.source, hangar.laptops[0]
    wait_until(lambda: source.status()[0]["no_cast"] == "unheard")
    wait_until(lambda: "lets UDP 7399 in" in status_text(laptop))

    for host in hangar.hosts:
        host.nft("delete table inet guide")
    wait_until(lambda: "casting to 3 machines" in status_text(source))
    wait_until(lambda: laptop.status()[0]["on_cast"])
    hangar.office.nft("delete table inet guide")

    def view(*options):
        words = ["fleet", *source.places[:6], "--peer", "192.168.7.1", *options]
        return kestrel(*words, under=hangar.office.enter, code=1).stdout

    names = {one.folder.name for one in hangar.laptops}
    wait_until(lambda: {peer["name"] for peer in json.loads(view("--json"))["peers"] if peer["on_cast"]} == names)
    wait_until(lambda: "on a cast" in view())


def test_no_multicast_neither_sends_to_a_group_nor_joins_one(hangar):
    hangar.add_lan("lan", *NETWORKS["ipv4"])
    hangar.hosts[0].count_udp("ip daddr 224.0.0.0/4", hook="prerouting")
    hangar.start("--no-multicast")
    for laptop, host in zip(hangar.laptops, hangar.hosts, strict=True):
        laptop.wait_for("progress", lambda event: event["saved_bytes"])
        assert laptop.status()[0]["no_cast"] == "off"
        assert not any(socket.endswith(":7399") for socket in host.udp_sockets())
    assert hangar.hosts[0].counted() == 0
