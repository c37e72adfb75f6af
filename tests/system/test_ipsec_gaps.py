"""Policies of IPsec that a second uplink bypasses. Each tunnel is down, so the system sends nothing by the dish."""

from contextlib import suppress

import pytest
from harness import expect, known_bug, status_text, wait_until, write_random
from test_uplinks import DROP, World, received, slow_down

TUNNEL = "dir out tmpl src 192.168.1.2 dst 192.168.1.1 proto esp mode tunnel"
POLICY = "xfrm policy add src 192.168.1.2/32 {} " + TUNNEL


def expect_no_delivery(laptop):
    with suppress(AssertionError):  # "no contact answers" is no outcome, since a busy machine may say it first
        laptop.wait_for("complete")
    assert laptop.process.poll() is None
    expect(not laptop.events("complete"), "the bundle came beside the tunnel")


@pytest.fixture
def world(fleet, lab, tmp_path):
    return World(fleet, lab, tmp_path, "--listen-tcp", "443")


@known_bug("the socket that looks for a policy has another port than the peer's")
def test_one_that_selects_by_the_peers_port(world):
    world.router.nft(DROP.format("meta l4proto tcp"))
    world.field.ip(POLICY.format("dst 198.51.100.0/24 proto udp sport 7400"))
    world.start()
    expect_no_delivery(world.laptop)


@known_bug("the socket that looks for a policy is one for UDP")
def test_one_that_selects_by_tcp(world):
    world.router.nft(DROP.format("meta l4proto udp"))
    world.field.ip(POLICY.format("dst 198.51.100.0/24 proto tcp"))
    world.start("--metered", "dish")
    expect_no_delivery(world.laptop)


@known_bug("a route's own MTU hides a tunnel for IPv6 that is down")
def test_one_for_ipv6_on_a_route_with_an_mtu(world):
    world.router.run("sh", "-c", "echo 1 > /proc/sys/net/ipv6/conf/all/forwarding")
    for number, (end, name) in enumerate([(world.office, "wan"), (world.field, "dish"), (world.field, "phone")], 1):
        net = f"2001:db8:{number}"
        world.router.ip(f"address add {net}::1/64 dev {name} nodad")
        end.ip(f"address add {net}::2/64 dev {name} nodad", f"route add default via {net}::1 metric {number} mtu 1400")
    tunnel = "dir out tmpl src 2001:db8:2::2 dst 2001:db8:2::1 proto esp mode tunnel"
    world.field.ip(f"xfrm policy add src 2001:db8:2::2/128 dst 2001:db8:1::/64 {tunnel}")
    world.start(peers=["[2001:db8:1::2]:7400"])
    expect_no_delivery(world.laptop)


@known_bug("the kernel tells only root of a new policy, so the peer asks every 2 s")
def test_one_that_is_new(world):
    world.source.publish(write_random(world.bundle, 20_000_000, seed=2))
    for name in ("dish", "phone"):
        slow_down(world.router, name, "1mbit")
    world.start("--metered", "dish")
    for _ in range(10):  # since the peer may just then be about to ask
        goal = received(world.field, "phone") + 100_000
        wait_until(lambda goal=goal: received(world.field, "phone") > goal, "it to fetch by the phone")
        world.field.ip(POLICY.format(""))
        world.router.count_udp("iifname phone", hook="forward")
        wait_until(lambda: world.router.counted() > 0 or "by phone" not in status_text(world.laptop), "an outcome")
        expect(world.router.counted() == 0, "datagrams have left beside the tunnel")
        world.field.ip("xfrm policy flush")
        world.router.nft("delete table ip tally")
