"""Casts over the kernel's own multicast, on a bridge of namespaces that has no way out."""

import json
import os

import pytest
from harness import kestrel, snapshot, wait_until

BYTES = 6_000_000
LAPTOPS = 5
# The laptops can pass next to nothing on, so by unicast the source must send a copy for each.
SOURCE_LINK = ["--link-up", "16mbit"]
LAPTOP_LINK = ["--link-up", "0.3mbit", "--link-loss", "10"]


@pytest.fixture
def bundle(tmp_path):
    path = tmp_path / "maps"
    path.write_bytes(os.urandom(BYTES))
    return path


def bytes_sent(host, interface="eth0"):
    return json.loads(host.run("ip", "-json", "-stats", "link", "show", interface))[0]["stats64"]["tx"]["bytes"]


def deliver(fleet, lab, bundle, network, contact, *options):
    """Returns the source's host, which also has a default route that leads nowhere."""
    hub = lab.namespace()
    hub.add_switch("lan")
    office = lab.namespace().plug(hub, "lan", network.format(1))
    office.ip("link add wan type veth peer name void", "link set wan up", "link set void up")
    office.ip("address add 10.9.0.1/24 dev wan", "route add default via 10.9.0.2")
    hosts = [lab.namespace().plug(hub, "lan", network.format(number + 2)) for number in range(LAPTOPS)]
    source = fleet.machine()
    source.publish(bundle)
    common = ["--no-lan", "--site", "hangar", *options]
    office.start(source, *common, *SOURCE_LINK).wait_for("complete")
    laptops = [fleet.machine() for _ in hosts]
    for host, laptop in zip(hosts, laptops, strict=True):
        laptop.launch([*host.enter, *laptop.command(*common, *LAPTOP_LINK, peers=[contact], listen="[::]:7400")])
    for laptop in laptops:
        laptop.wait_for("complete")
        assert snapshot(laptop.out / "maps") == snapshot(bundle)
    return office


@pytest.mark.parametrize(
    ("network", "contact"), [("192.168.7.{}/24", "192.168.7.1:7400"), ("fd00:7::{}/64", "[fd00:7::1]:7400")]
)
def test_one_packet_serves_every_laptop_and_stays_on_their_lan(fleet, lab, bundle, network, contact):
    office = deliver(fleet, lab, bundle, network, contact)
    assert bytes_sent(office) < 3 * BYTES
    assert bytes_sent(office, "wan") < 10_000


def test_no_multicast_sends_a_copy_for_each(fleet, lab, tmp_path):
    small = tmp_path / "maps"
    small.write_bytes(os.urandom(BYTES // 4))
    office = deliver(fleet, lab, small, "192.168.7.{}/24", "192.168.7.1:7400", "--no-multicast")
    assert bytes_sent(office) > 3 * BYTES // 4


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--multicast", "10.0.0.1"], "give a multicast address"),
        (["--multicast", "camp.example"], "give a multicast address"),
        (["--multicast", "239.1.2.3", "--no-multicast"], "contradict"),
        (["--multicast", "ff18::1"], "both be IPv4 or both IPv6"),
        (["--broadcast", "10mbit"], "add --multicast"),
    ],
)
def test_a_wrong_group_is_refused(fleet, options, message):
    assert message in kestrel(*fleet.machine().command(*options)[1:], code=2).stderr


def test_status_and_the_view_say_who_is_on_a_cast(fleet, bundle, tmp_path):
    channel = ["--site", "hangar", "--link-up", "2mbit", "--link-channel", tmp_path / "channel"]
    source = fleet.source(bundle, *channel)
    laptops = [fleet.machine().start(*channel, peers=[source]) for _ in range(4)]
    wait_until(lambda: source.status()[0]["cast_members"] == len(laptops))
    wait_until(lambda: laptops[0].status()[0]["on_cast"])
    laptops[0].wait_for("progress", lambda event: event["phase"] == "on a cast")
    look = ["fleet", *source.places[:6], "--peer", source.address, "--json"]
    wait_until(
        lambda: sum(peer["on_cast"] for peer in json.loads(kestrel(*look, code=1).stdout)["peers"]) == len(laptops)
    )


def start_beam(fleet, lab, bundle, network, source_options):
    """Returns a source's host and three others, which share a switch with it but no label."""
    hub = lab.namespace()
    hub.add_switch("beam")
    office, *camps = (lab.namespace().plug(hub, "beam", network.format(number)) for number in range(1, 5))
    source = fleet.machine()
    source.publish(bundle)
    office.start(source, "--no-lan", "--site", "hq", *source_options).wait_for("complete")
    return office, camps


@pytest.mark.parametrize(
    ("network", "contact", "group"),
    [("192.168.7.{}/24", "192.168.7.1:7400", "239.74.0.1"), ("fd00:7::{}/64", "[fd00:7::1]:7400", "[ff18::74]:7500")],
)
def test_a_routed_group_serves_distant_sites_at_once(fleet, lab, bundle, network, contact, group):
    office, camps = start_beam(fleet, lab, bundle, network, ["--multicast", group, *SOURCE_LINK])
    laptops = [fleet.machine() for _ in camps]
    for number, (camp, laptop) in enumerate(zip(camps, laptops, strict=True)):
        options = ["--no-lan", "--site", f"camp{number}", "--multicast", group, "--link-rtt", "200", *LAPTOP_LINK]
        laptop.launch([*camp.enter, *laptop.command(*options, peers=[contact], listen="[::]:7400")])
    for laptop in laptops:
        laptop.wait_for("complete")
        assert snapshot(laptop.out / "maps") == snapshot(bundle)
    assert bytes_sent(office) < 2.4 * BYTES


@pytest.mark.parametrize(("network", "group"), [("192.168.7.{}/24", "239.74.0.1"), ("fd00:7::{}/64", "ff18::74")])
def test_a_broadcast_reaches_a_laptop_that_knows_nobody_and_is_restarted(fleet, lab, bundle, network, group):
    _, (camp, *_) = start_beam(fleet, lab, bundle, network, ["--multicast", group, "--broadcast", "24mbit"])
    options = ["--no-lan", "--multicast", group, "--link-loss", "30"]
    laptop = camp.start(fleet.machine(), *options)
    saved = laptop.wait_for("progress", where=lambda event: event["saved_bytes"] > 0)["saved_bytes"]
    laptop.kill()
    camp.start(laptop, *options).wait_for("complete")
    assert all(event["saved_bytes"] >= saved for event in laptop.events("progress"))
    assert snapshot(laptop.out / "maps") == snapshot(bundle)
    assert bytes_sent(camp) < 10_000
