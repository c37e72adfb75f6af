"""A one-way broadcast crosses a narrow hop that its sender cannot see."""

import json

from harness import expect, known_bug, wait_until
from test_broadcast import beam  # noqa: F401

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
