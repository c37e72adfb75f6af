"""Sites behind a NAT that allows only outbound traffic. Every peer runs in a network namespace of the test's own."""

import pytest
from harness import events_in, kestrel, snapshot, status_text, wait_until, write_random
from held_link import HeldHost
from operating import run_on

OUTBOUND_ONLY = """
table ip site {
  chain outwards { type nat hook postrouting priority srcnat; oifname "eth0" masquerade random; }
  chain through { type filter hook forward priority filter; iifname "eth0" ct state != established drop; }
  chain inwards { type filter hook input priority filter; iifname "eth0" drop; }
}
"""
CONTACT = "198.51.100.1:7400"


class World:
    def __init__(self, lab):
        self._lab = lab
        self._internet = lab.namespace()
        self._internet.add_switch("wan")

    def public_host(self, number):
        return self._lab.namespace().plug(self._internet, "wan", f"198.51.100.{number}/24")

    def router(self, number):
        """All sites use the same private addresses, as real ones do."""
        router = self.public_host(number)
        router.add_switch("lan", "192.168.1.1/24")
        router.run("sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward")
        router.nft(OUTBOUND_ONLY)
        return router

    def laptop(self, router, number):
        return self._lab.namespace().plug(router, "lan", f"192.168.1.{number}/24", gateway="192.168.1.1")


@pytest.fixture
def world(lab):
    return World(lab)


def test_a_bundle_goes_from_behind_one_nat_to_behind_another(fleet, world, tmp_path):
    bundle = write_random(tmp_path / "maps.bin", 3_000_000)
    world.public_host(1).start(fleet.machine())
    source = fleet.machine()
    source.publish(bundle)
    world.laptop(world.router(10), 2).start(source, "--site", "office", peers=[CONTACT])
    camp = world.router(20)
    # Only one laptop knows a contact. The others learn of the fleet over the LAN.
    laptops = [
        world.laptop(camp, number).start(fleet.machine(), "--site", "camp", peers=[CONTACT] if number == 2 else [])
        for number in range(2, 5)
    ]
    for laptop in laptops:
        laptop.wait_for("complete")
        assert snapshot(laptop.out / "maps") == snapshot(bundle)


@pytest.mark.parametrize("label", [("--site", "camp"), ()])
def test_members_meet_behind_a_nat_though_their_wifi_drops_broadcasts(fleet, world, tmp_path, label):
    source = fleet.machine()
    source.publish(write_random(tmp_path / "maps.bin", 20_000_000))
    world.public_host(1).start(source, "--no-lan", "--up", "1mbit")
    camp = world.router(20)
    laptops = []
    for number in range(2, 5):
        host = world.laptop(camp, number)
        host.nft("table inet wifi { chain in { type filter hook input priority 0; udp dport 7399 drop; }; }")
        laptops.append(host.start(fleet.machine(), *label, peers=[CONTACT]))
    for laptop in laptops:
        laptop.wait_for("progress", neighbours=3)


def test_a_transfer_goes_on_when_the_sites_public_address_changes(fleet, world, tmp_path):
    bundle = write_random(tmp_path / "maps.bin", 8_000_000)
    source = fleet.machine()
    source.publish(bundle)
    world.public_host(1).start(source)
    router = world.router(20)
    host = world.laptop(router, 2)
    held = HeldHost(host, 2_000_000)
    laptop = host.start(fleet.machine(), peers=[CONTACT])
    laptop.wait_for("progress", lambda event: event["packets_received"] > 0)
    router.ip("address delete 198.51.100.20/24 dev eth0", "address add 198.51.100.21/24 dev eth0")
    held.release()
    laptop.wait_for("complete")
    assert snapshot(laptop.out / "maps") == snapshot(bundle)


def test_a_build_server_pushes_from_behind_one_nat_to_behind_another(fleet, world, tmp_path):
    bundle, lossy = write_random(tmp_path / "maps.bin", 300_000), ["--link-loss", "30"]
    world.public_host(1).start(fleet.machine(), "--relay-only")
    laptop = world.laptop(world.router(20), 2).start(fleet.machine(), *lossy, peers=[CONTACT])
    places = ["--config", "/dev/null", "--fleet", fleet.file, "--state", tmp_path / "state", "--peer", CONTACT]
    server = world.laptop(world.router(10), 2)
    kestrel("publish", bundle, "--name", "maps", "--push", *places, *lossy, under=server.enter)
    assert snapshot(laptop.out / "maps") == snapshot(bundle)


def test_settings_go_from_behind_one_nat_to_behind_another_and_are_confirmed(fleet, world, tmp_path):
    lossy, office = ["--link-loss", "30"], fleet.machine("office")
    world.public_host(1).start(fleet.machine(), "--relay-only")
    desk = world.laptop(world.router(10), 2)
    desk.start(office, "--site", "hq", *lossy, peers=[CONTACT])
    camp, laptops = world.router(20), [fleet.machine("near"), fleet.machine("late")]
    world.laptop(camp, 2).start(laptops[0], "--site", "camp", *lossy, peers=[CONTACT])

    def have_applied(*names):
        places = ["--config", "/dev/null", "--fleet", fleet.file, "--state", office.state]
        done = kestrel("fleet", *places, "--json", under=[*desk.enter, "sh", "-c", '"$@"; :', "-"])
        rows = events_in(done.stdout)[-1]["peers"]
        return {row["name"] for row in rows if row["settings"] == "applied"} >= set(names)

    run_on(office, "set", "--site", "camp", "paused=true")
    wait_until(lambda: have_applied("near"))
    # This one knows no contact, and was off when the setting came.
    world.laptop(camp, 3).start(laptops[1], "--site", "camp", *lossy)
    wait_until(lambda: have_applied("near", "late"))
    assert all("paused" in status_text(laptop) for laptop in laptops)
    office.publish(bundle := write_random(tmp_path / "maps.bin", 100_000))
    run_on(office, "set", "--site", "camp", "paused=")
    for laptop in laptops:
        laptop.wait_for("complete")
        assert snapshot(laptop.out / "maps") == snapshot(bundle)
