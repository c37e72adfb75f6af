"""A laptop with several ways out. All of it runs in the test's own namespaces."""

import json
import os

import pytest
from harness import snapshot, status_text, wait_until, write_random
from test_reach import CONTACT, NAT, cable, office_and_router

DROP = "table ip wall {{ chain through {{ type filter hook forward priority 0; {} drop; }}; }}"


def received(namespace, interface):
    return json.loads(namespace.run("ip", "-json", "-stats", "link", "show", interface))[0]["stats64"]["rx"]["bytes"]


def slow_down(namespace, interface, rate):
    namespace.run(
        "tc", "qdisc", "add", "dev", interface, "root", "tbf", "rate", rate, "burst", "16k", "latency", "50ms"
    )


class World:
    """The system prefers the laptop's dish to its phone. Each provider passes only the address that it gave out."""

    def __init__(self, fleet, lab, folder):
        self.office, self.router = office_and_router(lab)
        self.router.nft(NAT.format(rule="oifname wan masquerade;"))
        self.field = lab.namespace()
        self.field.set_reverse_path_filter(2)
        for number, name in enumerate(["dish", "phone"], 1):
            cable(self.router, self.field, name, f"192.168.{number}.1", f"192.168.{number}.2")
            self.field.ip(f"route add default via 192.168.{number}.1 metric {number}")
            self.router.nft(DROP.format(f"iifname {name} ip saddr != 192.168.{number}.2"))
        self.bundle = write_random(folder / "maps.bin", 3_000_000)
        self.source, self.laptop, self.folder = fleet.machine(), fleet.machine(), folder
        self.source.publish(self.bundle)
        self.office.start(self.source, "--no-lan", "--site", "hq")

    def start(self, *options, nmcli=""):
        (self.folder / "nmcli").write_text(f"#!/bin/sh\nprintf '{nmcli}'\n")
        (self.folder / "nmcli").chmod(0o755)
        command = self.laptop.command("--no-lan", "--site", "camp", *options, peers=[CONTACT], listen="[::]:7400")
        self.laptop.launch(
            [*self.field.enter, *command], env=os.environ | {"PATH": f"{self.folder}:{os.environ['PATH']}"}
        )

    def assert_delivered(self):
        self.laptop.wait_for("complete")
        assert snapshot(self.laptop.out / "maps") == snapshot(self.bundle)


@pytest.fixture
def world(fleet, lab, tmp_path):
    return World(fleet, lab, tmp_path)


def test_a_lone_source_is_fetched_from_by_both(world):
    slow_down(world.router, "dish", "200kbit")
    world.start()
    world.assert_delivered()
    assert received(world.field, "phone") > 1_500_000


def test_one_that_is_silent_with_its_interface_up_is_left(world):
    world.router.nft(DROP.format("iifname dish"))
    world.start()
    world.assert_delivered()
    wait_until(lambda: "by phone, since dish stopped answering" in status_text(world.laptop), "status to say so")


def test_one_that_dies_only_outwards_is_left_though_packets_still_arrive(world):
    for name in ("dish", "phone"):
        slow_down(world.router, name, "3mbit")
    world.start("--link-loss", "10")
    world.laptop.wait_for("progress", where=lambda event: event["packets_innovative"] > 0)
    world.router.nft(DROP.format("iifname dish"))
    wait_until(lambda: "by phone, since dish stopped answering" in status_text(world.laptop), "status to say so")
    world.assert_delivered()


@pytest.mark.parametrize(
    ("metered", "options", "nmcli"),
    [("dish", ["--metered", "dish"], ""), ("phone", [], r"dish\nno (guessed)\n\nphone\nyes (guessed)\n")],
)
def test_a_metered_one_is_spared(world, metered, options, nmcli):
    slow_down(world.router, "phone" if metered == "dish" else "dish", "10mbit")
    world.start(*options, nmcli=nmcli)
    world.assert_delivered()
    assert received(world.field, metered) < 20_000


def test_nothing_bypasses_a_vpn(world):
    cable(world.router, world.field, "vpn", "192.168.3.1", "192.168.3.2")
    world.field.ip("route add 0.0.0.0/1 via 192.168.3.1", "route add 128.0.0.0/1 via 192.168.3.1")
    slow_down(world.router, "vpn", "10mbit")
    world.start()
    world.assert_delivered()
    assert received(world.field, "dish") + received(world.field, "phone") < 20_000


def test_a_cable_is_used_once_it_is_plugged_in_beside_a_slow_radio(fleet, lab, tmp_path):
    office, field = lab.namespace(), lab.namespace()
    cable(office, field, "radio", "10.0.1.1", "10.0.1.2")
    slow_down(office, "radio", "200kbit")
    bundle = write_random(tmp_path / "maps.bin", 6_000_000)
    source = fleet.machine()
    source.publish(bundle)
    office.start(source)
    laptop = field.start(fleet.machine())
    laptop.wait_for("progress", where=lambda event: event["packets_innovative"] > 0)
    cable(office, field, "wire", "10.0.2.1", "10.0.2.2")
    laptop.wait_for("complete")
    assert snapshot(laptop.out / "maps") == snapshot(bundle)
    assert received(field, "wire") > 3_000_000
