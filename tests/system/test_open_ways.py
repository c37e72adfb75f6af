"""Open bugs in the ways into the fleet. See the README's known issues."""

import resource
import subprocess
import time
from contextlib import suppress

import pytest
from harness import expect, known_bug, wait_until, write_random
from test_reach import CONTACT, behind, office_and_router
from test_streams import FILTER
from test_streams import World as TcpWorld
from test_uplinks import World as TwoUplinks

NAT64_CONTACT = "2001:db8:64::192.0.2.33"
AS_A_USER = ["setpriv", "--reuid=61009", "--regid=61009", "--clear-groups"]


def expect_delivery(laptop, **fields):
    """Each of these stalls lasts for good, so a slow machine cannot hide one."""
    deadline = time.monotonic() + 10

    def is_complete():
        return any(fields.items() <= event.items() for event in laptop.events("complete"))

    laptop.wait_for("listening")
    wait_until(lambda: is_complete() or time.monotonic() > deadline)
    assert laptop.process.poll() is None
    expect(is_complete(), "nothing has arrived")


def with_hosts(hosts):
    """Runs a command whose only names are those in that file."""
    return ["unshare", "-m", "sh", "-c", f'mount --bind {hosts} /etc/hosts && exec "$@"', "sh"]


def expect_to_outlive_an_outage(fleet, lab, folder, take_away, under=()):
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
    with suppress(subprocess.TimeoutExpired):
        laptop.process.wait(90)
    expect(laptop.process.returncode is None, f"it ended with {laptop.process.returncode}")


@known_bug("a peer that is out of descriptors aborts when it first turns to TCP")
def test_a_peer_with_no_descriptor_to_spare_outlives_an_outage(fleet, lab, tmp_path):
    expect_to_outlive_an_outage(fleet, lab, tmp_path, lambda pid: resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, 3)))


@known_bug("a peer that may start no more threads exits when it first turns to TCP")
def test_a_peer_with_no_thread_to_spare_outlives_an_outage(fleet, lab, tmp_path):
    """The limit does not bind root. This user keeps root's way into the test's folders."""
    user = [*AS_A_USER, "--securebits=+no_setuid_fixup", "--inh-caps=+dac_override", "--ambient-caps=+dac_override"]
    if subprocess.run([*user, "true"], check=False).returncode != 0:
        pytest.skip("needs the privilege to act as another user")

    def forbid_threads(pid):
        subprocess.run([*user, "prlimit", f"--pid={pid}", "--nproc=1"], check=True)

    expect_to_outlive_an_outage(fleet, lab, tmp_path, forbid_threads, user)


@known_bug("a laptop whose proxy is out of reach never tries TCP without it")
def test_a_laptop_that_has_left_its_proxy_behind_dials_directly(fleet, lab, tmp_path):
    world = TcpWorld(fleet, lab, tmp_path)
    world.source()
    expect_delivery(world.laptop("--proxy", "192.168.1.1:3128"))


@known_bug("a first contact that has no room for more TCP callers is called another fleet's")
def test_a_full_first_contact_is_not_called_a_stranger(fleet, tmp_path):
    source = fleet.machine()
    source.publish(write_random(tmp_path / "maps", 10_000))
    source.launch(["prlimit", "--nofile=64", *source.command("--listen-tcp", "127.0.0.1:0")])
    address = source.wait_for("listening")["tcp_address"]
    laptops = [fleet.machine().start("--stream", address) for _ in range(24)]

    def is_misled():
        return any("no peer of this fleet" in laptop.log() for laptop in laptops)

    wait_until(lambda: is_misled() or all(laptop.events("complete") for laptop in laptops), "an outcome")
    expect(not is_misled(), "a member is told that its first contact is no peer of this fleet")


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


@known_bug("a 169.254 address with a default route keeps a laptop from using NAT64")
def test_nat64_is_used_beside_a_link_local_address(fleet, lab, tmp_path):
    island = lab.namespace()
    island.add_dead_end("wlan0", "169.254.3.4/16")
    island.ip("route add default dev wlan0")
    expect_delivery(laptop_behind_nat64(fleet, island, tmp_path))


@known_bug("TCP to a first contact's IPv4 address does not go through NAT64")
def test_nat64_is_used_for_tcp(fleet, lab, tmp_path):
    island = lab.namespace()
    island.nft("table ip6 wall { chain in { type filter hook input priority 0; udp dport 7400 drop; }; }")
    expect_delivery(laptop_behind_nat64(fleet, island, tmp_path))


@known_bug("a laptop that starts with a dead uplink, and so no DNS, does not try saved addresses by its other uplink")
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
    expect_delivery(world.laptop, version=2)
