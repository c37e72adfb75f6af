"""Peers that few can dial, and paths that break in awkward ways. All but one run in namespaces of the test's own."""

import socket
from pathlib import Path

from harness import KESTREL, snapshot, wait_until, write_random

CONTACT = "198.51.100.1:7400"
FORWARD = ("sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward")
NAT = "table ip edge {{ chain out {{ type nat hook postrouting priority srcnat; {rule} }}; }}"


def cable(one, other, name, one_address, other_address):
    """Both ends are called `name`."""
    one.ip(f"link add {name} type veth peer name {name} netns {other.pid}")
    for end, address in (one, one_address), (other, other_address):
        end.ip(f"address add {address}/24 dev {name}", f"link set {name} up")


def office_and_router(lab):
    office, router = lab.namespace(), lab.namespace()
    cable(office, router, "wan", "198.51.100.1", "198.51.100.2")
    router.run(*FORWARD)
    return office, router


def behind(lab, router):
    field = lab.namespace()
    cable(router, field, "lan", "192.168.1.1", "192.168.1.2")
    field.ip("route add default via 192.168.1.1")
    return field


def source_in(office, fleet, bundle):
    source = fleet.machine()
    source.publish(bundle)
    return office.start(source, "--no-lan")


def test_more_laptops_behind_carrier_nat_than_a_peer_has_neighbours(fleet, lab, tmp_path):
    bundle = write_random(tmp_path / "maps.bin", 20_000)
    office, router = office_and_router(lab)
    router.nft(NAT.format(rule="oifname wan masquerade fully-random;"))
    field = behind(lab, router)
    source = source_in(office, fleet, bundle)
    laptops = [fleet.machine() for _ in range(70)]
    for laptop in laptops:
        laptop.launch([*field.enter, *laptop.command("--no-lan", peers=[CONTACT], listen="0.0.0.0:0")])
    for laptop in laptops:
        laptop.wait_for("complete")
    source.publish(write_random(bundle, 20_000, seed=2))
    for laptop in laptops:
        laptop.wait_for("complete", version=2)
        assert snapshot(laptop.out / "maps") == snapshot(bundle)


def test_a_router_that_is_stuck_on_the_peers_port_is_passed_from_another(fleet, lab, tmp_path):
    office, router = office_and_router(lab)
    router.nft(NAT.format(rule="oifname wan udp sport != 7400 masquerade;"))
    source_in(office, fleet, write_random(tmp_path / "maps.bin", 200_000))
    behind(lab, router).start(fleet.machine(), "--no-lan", peers=[CONTACT]).wait_for("complete")


def test_a_relay_follows_its_routes_back_to_the_first_link(fleet, lab, tmp_path):
    bundle = write_random(tmp_path / "maps.bin", 1000)
    office, router = office_and_router(lab)
    box = lab.namespace()
    cable(router, box, "sat", "192.168.1.1", "192.168.1.2")
    cable(router, box, "lte", "100.64.0.1", "100.64.0.2")
    router.nft(NAT.format(rule="oifname wan masquerade;"))
    only_own = "type filter hook forward priority filter; iifname sat ip saddr != 192.168.1.2 drop;"
    router.nft(f"table ip provider {{ chain through {{ {only_own} }}; }}")
    box.ip("route add default via 100.64.0.1 metric 20")
    source = source_in(office, fleet, bundle)
    relay = box.start(fleet.machine(), "--no-lan", peers=[CONTACT])
    relay.wait_for("complete")
    box.ip("route add default via 192.168.1.1 metric 10")
    source.publish(write_random(bundle, 1_000_000, seed=2))
    relay.wait_for("complete", version=2)
    received = box.run("awk", '$1 == "lte:" { print $2 }', "/proc/net/dev")
    assert int(received) < 500_000


def test_one_stuck_interface_does_not_silence_the_others(fleet, lab, tmp_path):
    office, first, second = lab.namespace(), lab.namespace(), lab.namespace()
    cable(office, first, "radio", "198.51.100.1", "198.51.100.2")
    cable(office, second, "wire", "203.0.113.1", "203.0.113.2")
    for end, other, address in (
        (first, office, "198.51.100.1"),
        (office, first, "198.51.100.2"),
    ):  # ARP would get stuck too
        hardware = other.run("ip", "-brief", "link", "show", "radio").split()[2]
        end.ip(f"neighbour add {address} lladdr {hardware} dev radio")
    # This queue takes everything and sends next to nothing, until the source's buffer is full of replies to dials.
    office.run("tc", "qdisc", "add", "dev", "radio", "root", "tbf", "rate", "8bit", "burst", "1600", "limit", "100mb")
    source = fleet.machine()
    source.publish(write_random(tmp_path / "maps.bin", 20_000_000))
    small_buffers = ["env", f"LD_PRELOAD={Path(KESTREL).with_name('libfield_shim.so')}", "SHIM_SMALL_BUFFERS=1"]
    source.launch([*office.enter, *small_buffers, *source.command("--no-lan", listen="[::]:7400")])
    for _ in range(20):
        first.start(fleet.machine(), "--no-lan", peers=[CONTACT], listen="0.0.0.0:0")
    wait_until(lambda: len(office.udp_sockets()) > 1, "the source's buffer to fill")
    second.start(fleet.machine(), "--no-lan", peers=["203.0.113.1:7400"]).wait_for("complete")


def test_a_peer_of_the_first_wire_is_named_in_the_log(fleet):
    peer = fleet.machine().start()
    host, port = peer.address.rsplit(":", 1)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as old:
        old.bind(("127.0.0.1", 0))
        old.sendto(b"\x11" + bytes(499), (host, int(port)))
        peer.wait_for_log(f"127.0.0.1:{old.getsockname()[1]} seems to speak version 1 of Kestrel's wire")
