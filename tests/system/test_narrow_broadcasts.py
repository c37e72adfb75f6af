"""A one-way broadcast beside narrow paths."""

import json
import random

from harness import expect, known_bug, snapshot, wait_until, write_random
from test_broadcast import GROUP, Beam, beam  # noqa: F401

# ruff: noqa: F811


@known_bug("a broadcast's packets fit only the sender's own interface")
def test_it_arrives_beyond_a_hop_that_passes_no_long_packet(beam):
    def copies_sent():
        [link] = json.loads(beam.office.run("ip", "-json", "-stats", "link", "show", "eth0"))
        return link["stats64"]["tx"]["bytes"] / beam.bundle.stat().st_size

    beam.plug()
    beam.camp.ip("link set eth0 mtu 1280")
    beam.listen()
    beam.send()
    wait_until(lambda: beam.laptop.events("complete") or copies_sent() > 8, "the bundle, or eight copies of it")
    expect(beam.laptop.events("complete"), "eight copies have not brought it")


def test_an_update_that_a_narrow_path_has_begun_still_reuses_the_old_version(fleet, lab, tmp_path):
    size = 4_000_000
    beam = Beam(fleet, lab, write_random(tmp_path / "maps", size))
    beam.plug()
    beam.office.ip("link set eth0 mtu 1280")
    beam.office.start(beam.source, "--no-lan")
    beam.camp.start(beam.laptop, "--no-lan", "--multicast", GROUP, peers=["192.168.7.1:7400"]).wait_for("complete")
    beam.source.stop()

    data = bytearray(beam.bundle.read_bytes())
    for at in range(0, size, 200_000):
        data[at : at + 20_000] = random.Random(at).randbytes(20_000)
    beam.bundle.write_bytes(data)
    beam.source = fleet.machine()  # which has nothing to make a patch from
    beam.source.publish(beam.bundle, "maps", "--number", "2")
    beam.office.start(beam.source, "--no-lan", "--up", "500kbit")
    beam.laptop.wait_for("progress", lambda event: event["decoded_bytes"] > size / 10, version=2)
    beam.source.stop()

    beam.camp.nft(f"table ip only {{ chain in {{ type filter hook input priority 0; ip daddr != {GROUP} drop; }}; }}")
    beam.office.ip("link set eth0 mtu 1500")
    beam.send()
    beam.laptop.wait_for("complete", version=2)
    assert snapshot(beam.laptop.out / "maps") == snapshot(beam.bundle)
    last = [event for event in beam.laptop.events("progress") if event["version"] == 2][-1]
    assert last["packets_innovative"] * 1376 < size * 0.6
