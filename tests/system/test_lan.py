"""Peers on one LAN find each other with no contact. Every peer here runs in a network namespace of the test's own."""

import pytest
from harness import snapshot, write_tree


@pytest.fixture
def plug_in(lab):
    """Gives a new host on one switch."""
    hub = lab.namespace()
    hub.add_switch("lan")
    return lambda address: lab.namespace().plug(hub, "lan", address)


@pytest.fixture
def bundle(tmp_path):
    return write_tree(tmp_path / "maps")


def publisher(fleet, bundle):
    machine = fleet.machine()
    machine.publish(bundle)
    return machine


def assert_gets(machine, bundle):
    machine.wait_for("complete")
    assert snapshot(machine.out / "maps") == snapshot(bundle)


@pytest.mark.parametrize(
    ("network", "listen"),
    [("192.168.7.{}/24", "[::]:0"), ("192.168.7.{}/24", "192.168.7.{}:7400"), ("fd00:7::{}/64", "[::]:7400")],
)
def test_peers_find_each_other(fleet, plug_in, bundle, network, listen):
    machines = [fleet.machine(), publisher(fleet, bundle), fleet.machine()]
    for number, machine in enumerate(machines, 1):
        plug_in(network.format(number)).start(machine, listen=listen.format(number))
    for machine in machines[::2]:
        assert_gets(machine, bundle)


def test_peers_with_only_link_local_addresses_find_each_other(fleet, plug_in, bundle):
    machines = [fleet.machine(), publisher(fleet, bundle), fleet.machine()]
    for machine in machines:
        plug_in(None).start(machine)
    for machine in machines[::2]:
        assert_gets(machine, bundle)


@pytest.mark.parametrize("stray", ["169.254.7.7/16", "192.168.8.1/16", "fe80::2/64"])
def test_peers_of_different_ipv4_networks_find_each_other(fleet, plug_in, bundle, stray):
    hosts = [plug_in("192.168.7.1/24"), plug_in(stray)]
    for number, host in enumerate(hosts, 1):
        host.ip(f"address replace fe80::{number}/64 dev eth0 nodad")
    hosts[0].start(publisher(fleet, bundle))
    assert_gets(hosts[1].start(fleet.machine()), bundle)


def test_a_link_local_contact_is_given_with_its_interface(fleet, plug_in, bundle):
    plug_in("fe80::1/64").start(publisher(fleet, bundle), "--no-lan")
    assert_gets(plug_in("fe80::2/64").start(fleet.machine(), "--no-lan", peers=["[fe80::1%eth0]:7400"]), bundle)


@pytest.mark.parametrize("listen", ["[::]:7400", "[fe80::2%enP4s0]:7400"])
def test_an_interfaces_name_may_have_capitals(fleet, plug_in, bundle, listen):
    plug_in("fe80::1/64").start(publisher(fleet, bundle), "--no-lan")
    host = plug_in(None)
    host.ip("link set eth0 down", "link set eth0 name enP4s0", "link set enP4s0 up")
    host.ip("address add fe80::2/64 dev enP4s0 nodad")
    assert_gets(host.start(fleet.machine(), "--no-lan", peers=["[FE80::1%enP4s0]:7400"], listen=listen), bundle)


def test_two_peers_on_one_machine_share_the_discovery_port(fleet, plug_in, bundle):
    host = plug_in("192.168.7.1/24")
    host.start(publisher(fleet, bundle))
    assert_gets(host.start(fleet.machine(), listen="0.0.0.0:7401"), bundle)


def test_a_laptop_that_starts_offline_joins_when_it_is_plugged_in(fleet, plug_in, bundle):
    plug_in("192.168.7.1/24").start(publisher(fleet, bundle))
    host = plug_in("192.168.7.2/24")
    host.ip("link set eth0 down")
    laptop = host.start(fleet.machine())
    host.ip("link set eth0 up")
    assert_gets(laptop, bundle)


def test_another_fleet_on_the_lan_is_sent_nothing(make_fleet, plug_in, bundle):
    ours, theirs = make_fleet(), make_fleet()
    stranger_host = plug_in("192.168.7.9/24")
    stranger_host.count_udp("ip daddr 192.168.7.9")
    stranger = stranger_host.start(theirs.machine())
    plug_in("192.168.7.1/24").start(publisher(ours, bundle))
    assert_gets(plug_in("192.168.7.2/24").start(ours.machine()), bundle)
    assert stranger_host.counted() == 0
    assert not stranger.events("progress")


@pytest.mark.parametrize(
    ("options", "listen", "ports"),
    [([], "[::]:7400", {"7399", "7400"}), ([], "127.0.0.1:7400", {"7400"}), (["--no-lan"], "[::]:7400", {"7400"})],
)
def test_discovery_is_off_on_loopback_and_on_request(fleet, plug_in, bundle, options, listen, ports):
    host = plug_in("192.168.7.1/24")
    host.start(publisher(fleet, bundle), *options, listen=listen).wait_for("complete")
    assert {socket.rpartition(":")[2] for socket in host.udp_sockets()} == ports
