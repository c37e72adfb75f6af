"""A laptop with several ways out. All of it runs in the test's own namespaces."""

import json
import os
import time
from pathlib import Path

import pytest
from harness import KESTREL, expect, known_bug, snapshot, status_text, wait_until, write_random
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

    def __init__(self, fleet, lab, folder, *office_options):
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
        self.office.start(self.source, "--no-lan", "--site", "hq", *office_options)

    def network_manager(self, output, code=0):
        """Stands in for nmcli, and notes each question. The second line of each device is its interface."""
        script = self.folder / "nmcli.new"
        script.write_text(
            f"#!/bin/sh\ncase $* in *IP-IFACE*) ;; *) unasked=2~4d ;; esac\nprintf '{output}' | sed \"$unasked\"\n"
            f"echo {code} >> {self.folder}/asked\nexit {code}\n"
        )
        script.chmod(0o755)
        script.rename(self.folder / "nmcli")

    def start(self, *options, nmcli="", peers=(CONTACT,), env=None):
        if nmcli is not None:
            self.network_manager(nmcli)
        command = self.laptop.command("--no-lan", "--site", "camp", *options, peers=peers, listen="[::]:7400")
        path = {"PATH": f"{self.folder}:{os.environ['PATH']}"}
        self.laptop.launch([*self.field.enter, *command], env=os.environ | path | (env or {}))

    def add_vpn(self):
        """A tunnel of Ethernet frames to the router, by the dish. It has no route yet."""
        self.field.ip("route add 198.51.100.2 via 192.168.1.1")
        for end, host, far in (self.router, 1, "192.168.1.2 local 198.51.100.2"), (self.field, 2, "198.51.100.2"):
            end.ip(
                f"link add vpn up type vxlan id 1 dstport 4789 remote {far}", f"address add 10.8.0.{host}/24 dev vpn"
            )

    def count_outside_vpn(self):
        self.router.count_udp("iifname { dish, phone }", hook="forward")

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
    [
        ("dish", ["--metered", "dish"], ""),
        ("phone", [], r"dish\ndish\nno (guessed)\n\nphone\nphone\nyes (guessed)\n"),
        ("phone", [], r"dish\ndish\nno (guessed)\n\ncdc-wdm0\nphone\nyes (guessed)\n"),
    ],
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


@pytest.mark.parametrize(
    "routes",
    [
        ["route add default via 10.8.0.1"],
        ["route add default via 10.8.0.1 table 7", "rule add to 198.51.100.1 table 7"],
    ],
)
def test_nothing_bypasses_a_vpn_that_looks_like_ethernet(world, routes):
    world.add_vpn()
    world.field.ip(*routes)
    slow_down(world.router, "vpn", "10mbit")
    world.count_outside_vpn()
    world.start()
    world.assert_delivered()
    assert world.router.counted() == 0


def test_nothing_bypasses_openvpn_in_the_kernel(world):
    world.add_vpn()
    world.field.ip("route add default via 10.8.0.1")
    slow_down(world.router, "vpn", "10mbit")
    world.count_outside_vpn()
    shim = str(Path(KESTREL).with_name("libfield_shim.so"))
    world.start(env={"LD_PRELOAD": shim, "SHIM_OVPN": "vpn", "ASAN_OPTIONS": "verify_asan_link_order=0"})
    world.assert_delivered()
    assert world.router.counted() == 0


def test_nothing_bypasses_a_policy_of_ipsec(world):
    """The tunnel is down, so the system sends nothing by the dish either."""
    tunnel = "tmpl src 192.168.1.2 dst 192.168.1.1 proto esp mode tunnel"
    world.field.ip(f"xfrm policy add src 192.168.1.2/32 dst 198.51.100.0/24 dir out {tunnel}")
    world.count_outside_vpn()
    world.start()
    wait_until(lambda: world.laptop.events("complete") or "no contact answers" in world.laptop.log(), "an outcome")
    assert world.router.counted() == 0
    world.router.nft(DROP.format("iifname dish"))
    world.field.ip("xfrm policy flush")
    world.assert_delivered()


def test_a_stream_takes_the_free_uplink_and_leaves_it_for_a_vpn(fleet, lab, tmp_path):
    world = World(fleet, lab, tmp_path, "--listen-tcp", "443")
    world.router.nft(DROP.format("meta l4proto udp"))
    world.start("--metered", "dish")
    world.assert_delivered()
    assert received(world.field, "dish") < 20_000
    world.add_vpn()
    world.field.ip("route add default via 10.8.0.1")
    wait_until(lambda: "%phone" not in world.field.run("ss", "-tn", "state", "established"), "its lanes to close")
    world.source.publish(write_random(tmp_path / "orders", 500_000, 2), "orders")
    world.laptop.wait_for("complete", name="orders")
    assert received(world.field, "vpn") > 500_000


def test_a_stream_leaves_a_metered_uplink_once_the_free_one_works_again(fleet, lab, tmp_path):
    world = World(fleet, lab, tmp_path, "--listen-tcp", "443")
    world.router.nft(DROP.format("meta l4proto udp"))
    world.router.nft(DROP.format("iifname dish").replace("wall", "outage"))
    world.start("--metered", "phone")
    world.assert_delivered()
    world.router.nft("delete table ip outage")
    wait_until(lambda: "%phone" not in world.field.run("ss", "-tn", "state", "established"), "its lanes to close")
    before = received(world.field, "phone")
    world.source.publish(write_random(tmp_path / "orders", 500_000, 2), "orders")
    world.laptop.wait_for("complete", name="orders")
    assert received(world.field, "phone") - before < 20_000


def test_also_if_an_earlier_free_one_stays_dead(fleet, lab, tmp_path):
    world = World(fleet, lab, tmp_path, "--listen-tcp", "443")
    cable(world.router, world.field, "cable", "192.168.3.1", "192.168.3.2")
    world.field.ip("route add default via 192.168.3.1")
    world.router.nft(DROP.format("meta l4proto udp"))
    world.router.nft(DROP.format("iifname cable"))
    world.router.nft(DROP.format("iifname dish").replace("wall", "outage"))
    slow_down(world.router, "phone", "4mbit")
    world.start("--metered", "phone", "--allowance", "1MB/day")
    wait_until(lambda: "%phone" in world.field.run("ss", "-tn", "state", "established"), "a lane by the phone")
    world.router.nft("delete table ip outage")
    world.assert_delivered()


def test_a_metered_uplink_that_passes_udp_is_left_for_a_free_one_that_passes_only_tcp(fleet, lab, tmp_path):
    world = World(fleet, lab, tmp_path, "--listen-tcp", "443")
    world.router.nft(DROP.format("iifname dish meta l4proto udp"))
    world.router.nft(DROP.format("meta l4proto tcp").replace("wall", "outage"))
    slow_down(world.router, "phone", "4mbit")
    world.start("--metered", "phone", "--allowance", "1MB/day")
    world.laptop.wait_for("progress", where=lambda event: event["packets_innovative"] > 0)
    world.router.nft("delete table ip outage")
    world.assert_delivered()


def test_but_not_for_a_first_contact_on_the_lan_that_answers_by_tcp(world, fleet, lab):
    camp = lab.namespace()
    cable(camp, world.field, "lan", "10.9.0.1", "10.9.0.2")
    world.router.nft(DROP.format("iifname dish"))
    slow_down(world.router, "phone", "200kbit")
    # Each probe draws one of its streams.
    world.start("--metered", "phone", *(f"--stream=https://10.9.0.1/{path}" for path in "abc"))
    world.laptop.wait_for("progress", where=lambda event: event["packets_innovative"] > 0)
    camp.start(fleet.machine(), "--no-lan", "--site", "camp", "--listen-tcp", "443")
    wait_until(lambda: camp.run("ss", "-Htn", "state", "established"), "a lane to the LAN")
    world.router.run("tc", "qdisc", "del", "dev", "phone", "root")
    world.assert_delivered()
    assert "the system's choice of uplink again" not in world.laptop.log()


@known_bug("while any first contact answers, the others are sought only by free uplinks")
def test_a_metered_uplink_is_tried_though_a_first_contact_on_the_lan_answers(world, fleet, lab):
    camp = lab.namespace()
    cable(camp, world.field, "lan", "10.9.0.1", "10.9.0.2")
    camp.start(fleet.machine(), "--no-lan", "--site", "camp")
    world.router.nft(DROP.format("iifname dish"))
    world.start("--metered", "phone", peers=[CONTACT, "10.9.0.1:7400"])
    world.laptop.wait_for_log("connected to the fleet")
    due = time.monotonic() + 25
    wait_until(lambda: world.laptop.events("complete") or time.monotonic() > due)
    expect(world.laptop.events("complete"), "it has not tried the phone")


def test_with_no_first_contact_a_member_of_the_site_is_reached_by_a_metered_uplink(world, fleet, tmp_path):
    world.office.ip("address add 198.51.100.9/24 dev wan")
    member = fleet.machine()
    world.office.start(member, "--no-lan", "--site", "camp", listen="198.51.100.9:7401")
    world.start("--metered", "phone", peers=["198.51.100.9:7401"])
    member.publish(write_random(tmp_path / "orders", 100_000, 2), "orders")
    world.laptop.wait_for("complete", name="orders")
    world.laptop.stop()
    world.start("--metered", "phone", peers=())
    member.publish(write_random(tmp_path / "lists", 100_000, 3), "lists")
    world.laptop.wait_for("complete", name="lists")
    world.router.nft(DROP.format("iifname dish"))
    member.publish(write_random(tmp_path / "plans", 100_000, 4), "plans")
    world.laptop.wait_for("complete", name="plans")


def test_a_lane_that_tries_another_uplink_ends_when_a_vpn_comes(fleet, lab, tmp_path):
    world = World(fleet, lab, tmp_path, "--listen-tcp", "443")
    world.router.nft(DROP.format("meta l4proto udp"))
    world.router.nft(DROP.format("iifname phone"))
    world.add_vpn()
    world.start("--metered", "dish")
    world.assert_delivered()
    wait_until(lambda: "%phone" in world.field.run("ss", "-tn", "state", "syn-sent"), "a try of the phone")
    world.field.ip("route add default via 10.8.0.1")
    world.source.publish(write_random(tmp_path / "orders", 500_000, 2), "orders")
    world.laptop.wait_for("complete", name="orders")
    assert "%phone" not in world.field.run("ss", "-tn", "state", "syn-sent")


@known_bug("TCP gives a lane up only after 12 s, and an uplink after 10 s more")
def test_a_stream_leaves_a_dead_uplink_before_its_lanes_have_timed_out(fleet, lab, tmp_path):
    world = World(fleet, lab, tmp_path, "--listen-tcp", "443")
    world.router.nft(DROP.format("meta l4proto udp"))
    slow_down(world.router, "dish", "200kbit")
    world.start()
    world.laptop.wait_for("progress", where=lambda event: event["packets_innovative"] > 0)
    world.router.nft(DROP.format("iifname dish"))
    due_s = world.laptop.events("progress")[-1]["uptime_s"] + 8
    wait_until(lambda: world.laptop.events("complete") or world.laptop.events("progress")[-1]["uptime_s"] > due_s)
    expect(any(event["uptime_s"] <= due_s for event in world.laptop.events("complete")), "it has not moved in time")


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


def test_a_link_with_a_lower_mtu_for_ipv6_is_not_taken_for_ipsec(fleet, lab, tmp_path):
    office, field = lab.namespace(), lab.namespace()
    office.ip("address add 2001:db8:9::1/128 dev lo")
    for number, name in enumerate(["dish", "phone"], 1):
        office.ip(f"link add {name} up type veth peer name {name} netns {field.pid}")
        for end, host in (office, 1), (field, 2):
            end.ip(f"link set {name} up", f"address add 2001:db8:{number}::{host}/64 dev {name} nodad")
        field.run("sh", "-c", f"echo 1480 >/proc/sys/net/ipv6/conf/{name}/mtu")
        field.ip(f"route add default via 2001:db8:{number}::1 metric {number}")
    office.nft("table ip6 wall { chain in { type filter hook input priority 0; iifname dish udp dport 7400 drop; }; }")
    source, laptop = fleet.machine(), fleet.machine()
    source.publish(write_random(tmp_path / "maps.bin", 100_000))
    office.start(source, "--no-lan")
    field.start(laptop, "--no-lan", peers=["[2001:db8:9::1]:7400"])
    laptop.wait_for("complete")
