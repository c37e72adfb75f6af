"""A peer tries every way into the fleet that it has, and outlives those that it cannot open."""

import resource
import subprocess
import sys

import pytest
from harness import expect, known_bug, wait_until, write_random
from test_reach import CONTACT, behind, office_and_router
from test_streams import FILTER
from test_streams import World as TcpWorld
from test_uplinks import World as TwoUplinks

NAT64_CONTACT = "2001:db8:64::192.0.2.33"
AS_A_USER = ["setpriv", "--reuid=61009", "--regid=61009", "--clear-groups"]


def with_hosts(hosts, over="/etc/hosts"):
    """Runs a command whose only names are those in that file."""
    return ["unshare", "-m", "sh", "-c", f'mount --bind {hosts} {over} && exec "$@"', "sh"]


def assert_outlives_an_outage(fleet, lab, folder, take_away, under=()):
    office, router = office_and_router(lab)
    field, source, laptop = behind(lab, router), fleet.machine(), fleet.machine()
    office.ip("route add default via 198.51.100.2")
    source.publish(write_random(folder / "maps", 20_000_000))
    office.start(source, "--no-lan", "--site", "hq")
    command = laptop.command("--no-lan", "--site", "camp", "--down", "2mbit", peers=[CONTACT], listen="0.0.0.0:0")
    laptop.launch([*field.enter, "prlimit", "--core=0", *under, *command])
    laptop.wait_for("progress", where=lambda event: event["packets_innovative"] > 100)
    take_away(laptop.process.pid)
    router.nft(FILTER.format("ip protocol udp"))
    laptop.wait_for_log("TCP fails to reach")
    assert laptop.process.poll() is None


def test_a_peer_with_no_descriptor_to_spare_outlives_an_outage(fleet, lab, tmp_path):
    assert_outlives_an_outage(fleet, lab, tmp_path, lambda pid: resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, 3)))


def test_a_peer_with_no_thread_to_spare_outlives_an_outage(fleet, lab, tmp_path):
    """The limit does not bind root. This user keeps root's way into the test's folders."""
    user = [*AS_A_USER, "--securebits=+no_setuid_fixup", "--inh-caps=+dac_override", "--ambient-caps=+dac_override"]
    if subprocess.run([*user, "true"], check=False).returncode != 0:
        pytest.skip("needs the privilege to act as another user")

    def forbid_threads(pid):
        subprocess.run([*user, "prlimit", f"--pid={pid}", "--nproc=1"], check=True)

    assert_outlives_an_outage(fleet, lab, tmp_path, forbid_threads, user)


def test_a_laptop_that_has_left_its_proxy_behind_dials_directly(fleet, lab, tmp_path):
    world = TcpWorld(fleet, lab, tmp_path)
    world.source()
    world.assert_delivered(world.laptop("--proxy", "192.168.1.1:3128"))


def test_a_first_contact_shares_its_lanes_out_and_then_says_that_it_is_full(fleet, tmp_path):
    """A quarter of its descriptors are for lanes. The first callers take them all."""
    source, room = fleet.machine(), 24
    source.publish(write_random(tmp_path / "maps", 10_000))
    source.launch(["prlimit", f"--nofile={4 * room}", *source.command("--listen-tcp", "127.0.0.1:0")])
    address, laptops = source.wait_for("listening")["tcp_address"], []
    for _ in range(2):
        laptops.extend(fleet.machine().start("--stream", address) for _ in range(room // 2))
        wait_until(lambda: all(laptop.events("complete") for laptop in laptops), "all to be served")
    late = fleet.machine().start("--stream", address)
    late.wait_for_log("it is full")
    source.wait_for_log(f"is full with {room} callers by TCP")
    assert not any("no peer of this fleet" in laptop.log() for laptop in [*laptops, late])
    laptops[0].stop()
    late.wait_for("complete")
    for laptop in [*laptops[1:], late]:
        laptop.kill()


def laptop_behind_nat64(fleet, island, folder):
    """The source itself stands at the address that a translator would give it."""
    island.ip(f"address add {NAT64_CONTACT}/128 dev lo nodad")
    source, laptop, hosts = fleet.machine(), fleet.machine(), folder / "hosts"
    hosts.write_text("2001:db8:64::192.0.0.170 ipv4only.arpa\n")
    source.publish(write_random(folder / "maps", 100_000))
    island.start(source, "--no-lan", "--listen-tcp", "[::]:443")
    command = laptop.command("--no-lan", peers=["192.0.2.33"], listen="[::]:0")
    laptop.launch([*island.enter, *with_hosts(hosts), *command])
    return laptop


def test_nat64_is_used_beside_a_link_local_address(fleet, lab, tmp_path):
    island = lab.namespace()
    island.add_dead_end("wlan0", "169.254.3.4/16")
    island.ip("route add default dev wlan0")
    laptop_behind_nat64(fleet, island, tmp_path).wait_for("complete")


def test_nat64_is_used_for_tcp(fleet, lab, tmp_path):
    island = lab.namespace()
    island.nft("table ip6 wall { chain in { type filter hook input priority 0; udp dport 7400 drop; }; }")
    laptop_behind_nat64(fleet, island, tmp_path).wait_for("complete")


def test_a_second_uplink_is_tried_while_no_name_can_be_looked_up(fleet, lab, tmp_path):
    world, hosts = TwoUplinks(fleet, lab, tmp_path), tmp_path / "hosts"
    hosts.write_text("198.51.100.1 hq.example\n")
    world.field.enter += with_hosts(hosts)
    world.start(peers=["hq.example"])
    world.assert_delivered()
    world.laptop.stop()
    world.router.nft(FILTER.format("iifname dish"))
    hosts.write_text("")
    world.source.publish(write_random(world.bundle, 3_000_000, seed=2))
    world.start(peers=["hq.example"])
    world.laptop.wait_for("complete", version=2)


@known_bug("a stream does not go by saved addresses")
def test_nor_does_tcp_need_a_name_that_was_looked_up_before(fleet, lab, tmp_path):
    world, hosts = TwoUplinks(fleet, lab, tmp_path, "--listen-tcp", "443"), tmp_path / "hosts"
    hosts.write_text("198.51.100.1 hq.example\n")
    world.field.enter += with_hosts(hosts)
    world.router.nft(FILTER.format("ip protocol udp"))
    world.start(peers=["hq.example"])
    world.assert_delivered()
    world.laptop.stop()
    hosts.write_text("")
    world.start(peers=["hq.example"])
    wait_until(lambda: "connected to" in world.laptop.log() or "no contact answers" in world.laptop.log(), "an outcome")
    expect("connected to" in world.laptop.log(), "it has no way in")


# Every name is the office's.
NAME_SERVER = """
import socket
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(("198.51.100.1", 53))
print(flush=True)
while True:
    question, asker = server.recvfrom(512)
    is_for_ipv4 = question[-3] == 1
    header = question[:2] + bytes([0x81, 0x80, 0, 1, 0, is_for_ipv4, 0, 0, 0, 0])
    answer = bytes([0xC0, 12, 0, 1, 0, 1, 0, 0, 0, 9, 0, 4, 198, 51, 100, 1])
    server.sendto(header + question[12:] + answer * is_for_ipv4, asker)
"""


@known_bug("names are looked up only by the uplink that the system prefers")
def test_nor_does_a_first_start_need_the_dead_uplink_for_a_name(fleet, lab, tmp_path):
    world, settings = TwoUplinks(fleet, lab, tmp_path), tmp_path / "resolv.conf"
    settings.write_text("nameserver 198.51.100.1\noptions timeout:1 attempts:1\n")
    world.field.enter += with_hosts(settings, "/etc/resolv.conf")
    with subprocess.Popen([*world.office.enter, sys.executable, "-c", NAME_SERVER], stdout=subprocess.PIPE) as server:
        try:
            server.stdout.readline()
            wait_until(lambda: "198.51.100.1" in world.field.run("sh", "-c", "getent hosts hq.example; :"), "an answer")
            world.router.nft(FILTER.format("iifname dish"))
            world.start(peers=["hq.example"])
            wait_until(
                lambda: world.laptop.events("complete") or "no contact answers" in world.laptop.log(), "an outcome"
            )
            expect(world.laptop.events("complete"), "it has no way in")
        finally:
            server.kill()
