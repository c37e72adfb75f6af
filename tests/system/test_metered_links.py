"""An allowance and hours hold whichever way a bundle comes or goes. All but a few run in the test's own namespaces."""

import os
import time
from contextlib import suppress
from pathlib import Path

import pytest
from harness import expect, kestrel, known_bug, status_text, wait_until, write_random
from mounted import mounted
from test_broadcast import Beam
from test_reach import CONTACT, FORWARD, cable
from test_uplinks import DROP, World, received

ALLOWANCE = ["--allowance", "1MB/day"]
METERED_DISH = r"dish\ndish\nyes (guessed)\n"


@pytest.fixture
def world(fleet, lab, tmp_path):
    """The laptop has only its dish, and the office is no further than a member of its site could be."""
    world = World(fleet, lab, tmp_path)
    world.field.ip("link del phone")
    return world


def assert_waits(machine, why="allowance of 1.0 MB", version=1):
    def is_complete():
        return any(event["version"] == version for event in machine.events("complete"))

    machine.wait_for("listening")
    wait_until(lambda: is_complete() or why in status_text(machine), "it to wait")
    assert not is_complete()


def test_a_vpn_is_as_metered_as_the_link_beneath(world):
    world.add_vpn()
    world.field.ip("route add default via 10.8.0.1")
    world.start("--metered", "dish", *ALLOWANCE)
    assert_waits(world.laptop)
    assert received(world.field, "dish") < 1_500_000


def test_a_vpn_that_is_reached_by_ipv6_is_as_metered_as_the_link_that_has_ipv6(fleet, lab, tmp_path):
    world = World(fleet, lab, tmp_path)
    server, own = "2001:db8:1::1", "2001:db8:2::2"
    world.router.ip(f"address add {server}/128 dev lo nodad", "address add 2001:db8:2::1/64 dev phone nodad")
    world.field.ip(f"address add {own}/64 dev phone nodad", "route add default via 2001:db8:2::1")
    for end, host, ends in (world.router, 1, f"{own} local {server}"), (world.field, 2, f"{server} local {own}"):
        end.ip(f"link add vpn up type vxlan id 1 dstport 4789 remote {ends}", f"address add 10.8.0.{host}/24 dev vpn")
    world.field.ip("route add 0.0.0.0/1 via 10.8.0.1", "route add 128.0.0.0/1 via 10.8.0.1")
    world.start("--metered", "phone", *ALLOWANCE)
    assert_waits(world.laptop)
    assert received(world.field, "phone") < 1_500_000


def test_a_route_to_a_spare_phones_dns_server_does_not_meter_a_vpn(fleet, lab, tmp_path):
    world = World(fleet, lab, tmp_path)
    world.add_vpn()
    world.field.ip("route add default via 10.8.0.1", "route add 192.0.2.53 via 192.168.2.1 proto dhcp")
    world.start("--metered", "phone", *ALLOWANCE)
    world.assert_delivered()
    assert received(world.field, "phone") < 20_000


def test_a_village_behind_the_camp_is_no_free_way_in(fleet, lab, tmp_path):
    world = World(fleet, lab, tmp_path, "--listen-tcp", "443")
    world.router.nft(DROP.format("meta l4proto udp"))
    world.field.ip("link del phone")
    radio, beyond = lab.namespace(), lab.namespace()
    radio.run(*FORWARD)
    for number, end in enumerate([world.field, beyond], 1):
        cable(radio, end, f"radio{number}", f"10.1.{number}.1", f"10.1.{number}.2")
        end.ip(f"route add 10.1.0.0/16 via 10.1.{number}.1")
    world.start("--metered", "dish")
    world.assert_delivered()
    village = beyond.start(fleet.machine(), "--no-lan", "--site", "village", peers=["10.1.1.2:7400"])
    wait_until(lambda: "maps v1" in status_text(village), "the village to meet the camp")
    world.source.publish(write_random(tmp_path / "orders", 500_000, 2), "orders")
    world.laptop.wait_for("complete", name="orders")


def test_a_first_contact_with_no_label_is_no_member_however_close(world):
    world.source.stop()
    world.office.start(world.source, "--no-lan")
    world.start("--metered", "dish", *ALLOWANCE)
    assert_waits(world.laptop)
    assert received(world.field, "dish") < 1_500_000


@pytest.mark.parametrize("typed", ["true", "eth1,wwan0", "192.0.2.1"])
def test_what_is_no_interfaces_name_is_refused(fleet, typed):
    assert "interface's name" in kestrel(*fleet.machine().command("--metered", typed)[1:], code=2).stderr


def test_a_new_network_on_the_same_interface_is_asked_about(world, tmp_path):
    world.start(*ALLOWANCE, nmcli=r"dish\ndish\nno\n")
    world.assert_delivered()
    world.network_manager(METERED_DISH)
    world.field.ip("address add 192.168.43.2/24 dev dish")
    world.source.publish(write_random(tmp_path / "maps.bin", 3_000_000, 2))
    assert_waits(world.laptop, version=2)


def test_network_managers_word_outlasts_a_failed_question(world, tmp_path):
    world.start(*ALLOWANCE, nmcli=METERED_DISH)
    assert_waits(world.laptop)
    world.network_manager("", code=8)
    wait_until(lambda: (tmp_path / "asked").read_text().count("8") > 1, "two failed questions")
    assert_waits(world.laptop)


def test_an_allowance_counts_a_link_until_network_manager_has_answered(world, tmp_path):
    (tmp_path / "nmcli").write_text("#!/bin/sh\nexec sleep 600\n")
    (tmp_path / "nmcli").chmod(0o755)
    world.start(*ALLOWANCE, nmcli=None)
    assert_waits(world.laptop)


def test_ipv6_does_not_take_a_metered_uplink_beside_a_free_one(fleet, lab, tmp_path):
    world = World(fleet, lab, tmp_path)
    world.router.run("sh", "-c", "echo 1 > /proc/sys/net/ipv6/conf/all/forwarding")
    for end, name, net in (world.office, "wan", "2001:db8:1"), (world.field, "phone", "2001:db8:2"):
        world.router.ip(f"address add {net}::1/64 dev {name} nodad")
        end.ip(f"address add {net}::2/64 dev {name} nodad", f"route add default via {net}::1")
    world.router.nft(DROP.format("iifname dish"))
    world.start("--metered", "phone", "--allowance", "0MB/day", peers=["[2001:db8:1::2]:7400", "198.51.100.1:7400"])
    assert_waits(world.laptop, "allowance of 0")
    world.router.nft("delete table ip wall")
    world.assert_delivered()
    assert received(world.field, "phone") < 100_000


def test_a_caller_at_a_metered_address_is_moved_to_the_free_one(fleet, lab, tmp_path):
    world = World(fleet, lab, tmp_path)
    world.source.stop()
    world.laptop.publish(write_random(tmp_path / "survey", 2_000_000, 2), "survey")
    world.office.ip("route add default via 198.51.100.2")
    world.router.nft("flush ruleset")
    world.router.nft(DROP.format("oifname dish"))
    world.start("--metered", "phone", "--allowance", "0MB/day", peers=[])
    world.office.start(world.source, "--no-lan", "--site", "hq", peers=["192.168.1.2:7400", "192.168.2.2:7400"])
    assert_waits(world.laptop, "allowance of 0", version=None)
    world.router.nft("delete table ip wall")
    world.source.wait_for("complete", name="survey")
    assert received(world.router, "phone") < 100_000


@pytest.mark.parametrize("end", ["sender", "listener"])
def test_a_broadcast_counts_at_either_end(fleet, lab, tmp_path, end):
    beam = Beam(fleet, lab, write_random(tmp_path / "maps", 3_000_000))
    beam.plug()
    limits = ["--metered", "eth0", *ALLOWANCE]
    beam.camp.start(beam.laptop, "--no-lan", "--multicast", "239.74.0.1", *limits * (end == "listener"))
    beam.send(*limits * (end == "sender"))
    limited = beam.source if end == "sender" else beam.laptop
    wait_until(lambda: beam.laptop.events("complete") or "1.0 MB of 1.0 MB" in status_text(limited), "it to stop")
    assert not beam.laptop.events("complete")


@known_bug("a listener counts only the packets of a cast that reach it")
def test_a_broadcasts_lost_packets_count_too(fleet, lab, tmp_path):
    beam = Beam(fleet, lab, write_random(tmp_path / "maps", 3_000_000))
    beam.plug()
    beam.camp.nft("table ip wall { chain in { type filter hook input priority 0; numgen random mod 2 0 drop; }; }")
    beam.camp.start(beam.laptop, "--no-lan", "--multicast", "239.74.0.1", "--metered", "eth0", *ALLOWANCE)
    beam.send()
    wait_until(lambda: "1.0 MB of 1.0 MB" in status_text(beam.laptop), "it to stop")
    expect(received(beam.camp, "eth0") < 1_500_000, "the link has carried twice the allowance")


def status_of_a_camp_after_a_visit(world, fleet, lab, *label):
    world.field.start(world.laptop, *label, "--metered", "dish", peers=[CONTACT])
    world.assert_delivered()
    world.laptop.stop()
    world.field.ip("link del dish")
    camp = lab.namespace()
    cable(camp, world.field, "lan", "10.9.0.1", "10.9.0.2")
    world.field.start(world.laptop, *label)
    member = camp.start(fleet.machine(), "--site", "camp", *ALLOWANCE)
    member.wait_for("complete")
    if not label:  # a short visit might end before the sums have passed
        with suppress(AssertionError):
            wait_until((member.state / "spending").exists, "the visitor's sums")
    member.stop()
    camp.start(member, "--site", "camp", "--metered", "lan", *ALLOWANCE)
    wait_until(lambda: "spent in the last day" in status_text(member), "its way in")
    return status_text(member)


def test_a_visitor_from_another_site_does_not_spend_the_camps_allowance(world, fleet, lab):
    assert " 0 B of" in status_of_a_camp_after_a_visit(world, fleet, lab, "--site", "courier")


@known_bug("a visitor with no label is taken for a member")
def test_nor_does_one_with_no_label(world, fleet, lab):
    status = status_of_a_camp_after_a_visit(world, fleet, lab)
    expect(" 0 B of" in status, status)


def test_a_colleagues_version_of_a_bundle_that_was_published_here_is_not_passed_on(fleet, tmp_path):
    far = ["--link-rtt", "60"]
    phone = fleet.source(write_random(tmp_path / "maps", 10_000), "--site", "camp", "--metered", "lo", *far)
    colleague = fleet.machine().start("--site", "hq", peers=[phone])
    colleague.wait_for("complete")
    colleague.publish(write_random(tmp_path / "later", 50_000, 2))
    phone.wait_for("complete", version=2)
    colleague.stop()
    phone.publish(write_random(tmp_path / "survey", 500_000, 3), "survey")
    other = fleet.machine().start("--site", "south", peers=[phone])
    other.wait_for("complete", name="survey")
    assert not other.wait_for("progress", name="maps", version=2)["packets_received"]


def test_a_full_state_disk_lifts_no_allowance(fleet, tmp_path):
    office = fleet.machine()
    office.state.mkdir(parents=True, exist_ok=True)
    with mounted("tmpfs", office.state):
        office.publish(write_random(tmp_path / "maps", 3_000_000))
        options = ["--site", "hq", "--metered", "lo", "--link-rtt", "60", *ALLOWANCE]
        office.start(*options).wait_for("complete")
        with (office.state / "filler").open("wb") as filler:
            free = os.statvfs(office.state)
            os.posix_fallocate(filler.fileno(), 0, free.f_bfree * free.f_bsize)
        laptop = fleet.machine().start("--site", "camp", peers=[office])
        laptop.wait_for("progress", lambda event: event["packets_innovative"] > 500)
        office.stop()
        laptop.stop()
        (office.state / "filler").unlink()
        office.start(*options)
        wait_until(lambda: "spent in the last day" in status_text(office), "its way in")
        assert " 0 B of" not in status_text(office)
        office.stop()


def test_spending_that_cannot_be_read_counts_as_the_whole_allowance(fleet, tmp_path):
    office = fleet.source(write_random(tmp_path / "maps", 100_000), "--site", "hq", "--link-rtt", "60")
    laptop = fleet.machine().start()
    laptop.stop()
    (laptop.state / "spending").mkdir()
    laptop.start("--site", "camp", "--metered", "lo", *ALLOWANCE, peers=[office])
    assert_waits(laptop)
    (laptop.state / "spending").rmdir()
    laptop.stop()


def test_the_hours_follow_a_new_time_zone(world, tmp_path):
    def zone(hours):
        """The least that a file of RFC 8536 can hold."""
        counts = b"".join(count.to_bytes(4, "big") for count in (0, 0, 0, 0, 1, 4))
        return b"TZif" + bytes(16) + counts + (3600 * hours).to_bytes(4, "big") + b"\0\0ZZZ\0"

    (tmp_path / "upper").mkdir(), (tmp_path / "work").mkdir()
    (tmp_path / "upper" / "localtime").write_bytes(zone(0))
    layers = f"lowerdir=/etc,upperdir={tmp_path}/upper,workdir={tmp_path}/work"
    own_etc = ["unshare", "--mount", "sh", "-c", f'mount -t overlay -o {layers} none /etc && exec "$@"', "sh"]
    hours = "-".join(time.strftime("%H:%M", time.gmtime(time.time() + 3600 * ahead)) for ahead in (8, 10))
    command = world.laptop.command("--no-lan", "--hours", hours, peers=[CONTACT], listen="[::]:7400")
    world.laptop.launch([*world.field.enter, *own_etc, "env", "--unset=TZ", *command])
    assert_waits(world.laptop, "waits for the hours")
    etc = Path(f"/proc/{world.laptop.process.pid}/root/etc")
    (etc / "localtime.new").write_bytes(zone(9))
    (etc / "localtime.new").rename(etc / "localtime")
    world.assert_delivered()
