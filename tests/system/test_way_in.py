"""A site is as fast as its best way in."""

from harness import wait_until, write_random

SIZE = 6_000_000


def test_a_gateway_that_hears_badly_does_not_waste_the_link(fleet, tmp_path, lab):
    here = lab.namespace()
    here.count_udp("udp sport 7400 meta length > 1000")
    source, deaf, *sound = (fleet.machine() for _ in range(4))
    source.publish(write_random(tmp_path / "maps", SIZE))
    here.start(source, "--site", "hq", "--up", "8mbit", listen="127.0.0.1:7400")
    here.start(deaf, "--site", "camp", "--link-loss", "85", peers=["127.0.0.1:7400"], listen="127.0.0.1:7401")
    deaf.wait_for("progress", lambda event: event["packets_received"] > 20)
    before = here.counted()
    for port, laptop in enumerate(sound, 7402):
        here.start(laptop, "--site", "camp", peers=["127.0.0.1:7400", "127.0.0.1:7401"], listen=f"127.0.0.1:{port}")
    wait_until(lambda: all(laptop.events("complete") for laptop in sound), "the sound laptops' copies")
    assert (here.counted() - before) * 1376 < 4 * SIZE  # through the deaf one it takes over six copies


def test_data_flows_through_a_camp_whose_gateway_the_next_hop_cannot_reach(fleet, tmp_path, lab):
    here = lab.namespace()
    hops = ", ".join(f"{port} . {port + 1}, {port + 1} . {port}" for port in range(7400, 7403))
    here.nft(
        "table ip line { chain in { type filter hook input priority 0; "
        f"udp sport . udp dport {{ {hops} }} accept; meta l4proto udp drop; }}; }}"
    )
    source, west, east, outpost = (fleet.machine() for _ in range(4))
    source.publish(write_random(tmp_path / "maps", 40_000_000))  # minutes
    here.start(source, "--site", "hq", "--up", "2mbit", listen="127.0.0.1:7400")
    for port, (machine, site) in enumerate([(west, "camp"), (east, "camp"), (outpost, "outpost")], 7401):
        here.start(machine, "--site", site, peers=[f"127.0.0.1:{port - 1}"], listen=f"127.0.0.1:{port}")
        machine.wait_for("progress", lambda event: event["packets_received"] > 500)
    assert not east.events("complete")


def test_a_cap_for_the_link_does_not_hold_back_a_courier_on_the_lan(fleet, tmp_path, lab):
    here, there = lab.namespace(), lab.namespace()
    here.add_switch("lan", "10.9.0.1/24")
    there.plug(here, "lan", "10.9.0.2/24")
    courier, box = fleet.machine(), fleet.machine()
    courier.publish(write_random(tmp_path / "maps", SIZE))
    here.start(courier, "--site", "hq")
    there.start(box, "--site", "camp", "--down", "64kbit", "--exempt-site")  # at that rate, twelve minutes
    box.wait_for("complete")
