"""One-way broadcasts over the kernel's own multicast, between namespaces that have no way out."""

import os
import signal

import pytest
from harness import kestrel, snapshot, status_text, wait_until, write_random
from held_link import HeldHost
from operating import id_of, run_on
from test_narrow_paths import fragments_made

GROUP = "239.74.0.1"
SEGMENT_PACKETS = "udp length 1414"  # the packets of the index are longer


class Beam:
    """An office and a camp on one switch. They never find each other, so only a broadcast can bring the bundle."""

    def __init__(self, fleet, lab, bundle):
        self.bundle = bundle
        self.hub, self.office, self.camp = lab.namespace(), lab.namespace(), lab.namespace()
        self.hub.add_switch("beam")
        self.source, self.laptop = fleet.machine(), fleet.machine()
        self.source.publish(bundle)

    def plug(self, office="192.168.7.1/24", camp="192.168.7.2/24"):
        self.office.plug(self.hub, "beam", office)
        self.office.ip("link set eth0 gso_max_segs 1")  # or the firewall would see a segmented send as one packet
        self.camp.plug(self.hub, "beam", camp)

    def send(self, *options, group=GROUP):
        self.office.start(self.source, "--no-lan", "--multicast", group, "--broadcast", "4mbit", *options)

    def listen(self, group=GROUP):
        self.camp.start(self.laptop, "--no-lan", "--multicast", group)

    def deliver_part(self):
        """Starts both ends, and holds the rest of the data back. Returns the hold, and the bytes that are saved."""
        self.plug()
        HeldHost(self.camp, 0, SEGMENT_PACKETS)
        self.listen()
        self.send()
        self.laptop.wait_for("progress", lambda event: event["phase"] == "no peer has it")
        held = HeldHost(self.camp, 200_000, SEGMENT_PACKETS)
        return held, self.laptop.wait_for("progress", lambda event: event["saved_bytes"])["saved_bytes"]

    def wait_for_all(self):
        self.laptop.wait_for("complete")
        assert snapshot(self.laptop.out / "maps") == snapshot(self.bundle)


@pytest.fixture
def beam(fleet, lab, tmp_path):
    return Beam(fleet, lab, write_random(tmp_path / "maps", 300_000))


@pytest.mark.parametrize(
    ("office", "camp", "group"), [("192.168.7.1/24", None, GROUP), ("fd00:7::1/64", "fd00:8::2/64", "[ff18::74]:7500")]
)
def test_a_listener_needs_no_way_back_and_may_have_many_interfaces(beam, office, camp, group):
    beam.camp.set_reverse_path_filter(0)
    for number in range(11):  # with two ends each. A socket may join on only 20
        beam.camp.add_dead_end(f"other{number}")
    beam.plug(office, camp)
    beam.listen(group)
    beam.send(group=group)
    beam.wait_for_all()


def test_a_pause_after_a_revocation_holds_back_no_withdrawal(beam):
    beam.plug()
    beam.listen()
    beam.send()
    beam.wait_for_all()
    inside = {"under": beam.office.enter}
    run_on(beam.source, "revoke", "ab" * 32, **inside)
    run_on(beam.source, "admit", id_of(beam.laptop), **inside)
    run_on(beam.source, "set", "paused=true")
    run_on(beam.source, "withdraw", "maps")
    wait_until(lambda: not (beam.laptop.out / "maps").exists() and "paused" in run_on(beam.laptop, "set").stdout)


def test_a_bundle_with_repeated_bytes_arrives(fleet, lab, tmp_path):
    first = write_random(tmp_path / "maps" / "a", 400_000)
    first.with_name("b").write_bytes(b"x" * 777 + first.read_bytes())
    beam = Beam(fleet, lab, first.parent)
    beam.plug()
    beam.listen()
    beam.send()
    beam.wait_for_all()


def deliver(beam):
    beam.plug()
    beam.listen()
    beam.send()
    beam.wait_for_all()


def test_listeners_hear_of_a_replaced_key_that_leaves_no_version(beam, fleet, tmp_path):
    deliver(beam)
    run_on(
        beam.source,
        "key",
        "replace",
        tmp_path / "new.key",
        "--recovery",
        fleet.key.with_name("recovery.key"),
        "--drop",
        "maps",
        under=beam.office.enter,
    )
    wait_until(lambda: not os.path.lexists(beam.laptop.out / "maps"), "the version to be hidden")


def test_and_of_a_withdrawal_whose_next_version_the_sender_lacks(beam, fleet, tmp_path):
    deliver(beam)
    office, beam.source = beam.source, fleet.machine()
    office.stop()
    run_on(office, "withdraw", "maps", "--key", fleet.key)
    office.publish(write_random(tmp_path / "next", 20_000_000, seed=2))
    beam.office.start(office, "--no-lan", "--up", "100kbit", listen="127.0.0.1:7401")
    beam.send("--peer", "127.0.0.1:7401")
    wait_until(lambda: not os.path.lexists(beam.laptop.out / "maps"), "the version to be removed")
    assert not beam.source.events("complete")


def test_what_was_heard_before_both_ends_were_killed_still_counts(beam):
    held, saved = beam.deliver_part()
    beam.laptop.kill()
    beam.source.kill()
    held.release()
    beam.listen()
    beam.send()
    beam.wait_for_all()
    progress = beam.laptop.events("progress")
    assert all(event["saved_bytes"] >= saved for event in progress)
    assert (progress[-1]["packets_innovative"] - 20) * 1376 < progress[-1]["total_bytes"] - saved


def test_both_ends_follow_an_interface_that_is_made_anew_with_its_old_address(beam):
    held, _ = beam.deliver_part()
    for machine, host in ((beam.source, beam.office), (beam.laptop, beam.camp)):
        machine.process.send_signal(signal.SIGSTOP)  # so that it never sees the interface missing
        host.ip("link delete eth0")
    beam.plug()
    held.release()
    for machine in (beam.source, beam.laptop):
        machine.process.send_signal(signal.SIGCONT)
    beam.wait_for_all()


def test_a_listener_joins_again_when_a_switch_has_forgotten_it(beam):
    beam.camp.nft("table ip unasked { chain in { type filter hook input priority 0; ip protocol igmp drop; }; }")
    held, _ = beam.deliver_part()
    beam.hub.ip(
        f"link set v{beam.camp.pid} type bridge_slave mcast_flood off",
        "link set beam type bridge mcast_snooping 1 mcast_query_response_interval 10",
        "link set beam type bridge mcast_querier 1",
    )
    held.release()
    beam.wait_for_all()


def test_the_sender_names_its_interface_and_can_be_given_another(beam):
    beam.plug()
    beam.office.add_dead_end("wan", "10.9.0.1/24", gateway="10.9.0.2")
    beam.listen()
    beam.send()
    beam.source.wait_for_log("sent to by wan")
    assert "broadcasting by wan" in status_text(beam.source)
    assert beam.laptop.status() == []
    beam.source.stop()
    beam.office.count_udp("oifname wan", hook="output")
    beam.send("--multicast-interface", "eth0")
    beam.wait_for_all()
    assert beam.office.counted() == 0


def test_both_ends_say_which_route_they_lack_and_carry_on_once_they_have_it(beam):
    beam.plug(camp="192.168.50.2/24")
    beam.camp.set_reverse_path_filter(2)
    beam.office.add_dead_end("lan", "10.9.0.1/24")
    beam.office.count_udp("", hook="output")
    beam.listen()
    beam.send()
    beam.source.wait_for_log("no route says by which interface")
    assert beam.office.counted() == 0
    beam.office.ip(f"route add {GROUP} dev eth0")
    beam.laptop.wait_for_log("rp_filter")
    beam.camp.ip("route add 192.168.7.1 dev eth0")
    beam.wait_for_all()


@pytest.mark.parametrize("limit", ["link set eth0 mtu 1280", f"route add {GROUP} dev eth0 mtu 1280"])
def test_a_broadcast_fits_a_narrow_link_with_no_fragment(beam, limit):
    beam.plug()
    beam.office.ip(limit)
    beam.listen()
    beam.send()
    beam.wait_for_all()
    assert fragments_made(beam.office) == 0


def test_peers_on_loopback_keep_their_multicast_there(beam):
    host = beam.camp = beam.office
    host.add_dead_end("wan", "10.9.0.1/24", gateway="10.9.0.2")
    host.nft("table ip tally { chain out { type filter hook postrouting priority 0; oifname != lo counter; }; }")
    host.start(beam.source, "--multicast", GROUP, "--broadcast", "4mbit", listen="127.0.0.1:0")
    host.start(beam.laptop, "--multicast", GROUP, listen="127.0.0.2:0")
    beam.wait_for_all()
    assert host.counted() == 0


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--multicast", "10.0.0.1"], "give a multicast address"),
        (["--multicast", "camp.example"], "give a multicast address"),
        (["--multicast", "232.1.2.3"], "source-specific"),
        (["--multicast", "ff3e::8000:1"], "source-specific"),
        (["--multicast", "224.0.0.1"], "no router forwards"),
        (["--multicast", "ff02::1"], "no router forwards"),
        (["--multicast", GROUP, "--no-multicast"], "contradict"),
        (["--multicast", "ff18::1"], "both be IPv4 or both IPv6"),
        (["--multicast", GROUP, "--multicast-interface", "10.0.0.1"], "the interface's name"),
        (["--multicast-interface", "eth0"], "add --multicast"),
        (["--broadcast", "10mbit"], "add --multicast"),
    ],
)
def test_a_group_that_cannot_work_is_refused(fleet, options, message):
    assert message in kestrel(*fleet.machine().command(*options)[1:], code=2).stderr
