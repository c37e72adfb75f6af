"""What a site's label and its members' addresses may and may not be used for."""

from harness import wait_until, write_random


def test_a_shared_label_does_not_lift_a_cap_for_a_distant_machine(fleet, tmp_path):
    source = fleet.source(write_random(tmp_path / "maps", 10_000_000), "--site", "image", "--link-rtt", "200")
    laptop = fleet.machine().start("--site", "image", "--down", "2mbit", "--exempt-site", peers=[source])
    seen = laptop.wait_for("progress", lambda event: event["packets_received"] > 700)
    assert max(event["bytes_per_second"] for event in laptop.events("progress")) < 2e6 / 8
    assert seen["packets_received"] * 1376 / seen["uptime_s"] < 2e6 / 8  # a complete copy shows no rate


def test_a_members_loopback_address_is_not_dialled_from_another_machine(fleet, tmp_path, lab):
    here, there = lab.namespace(), lab.namespace()
    here.add_switch("lan", "10.9.0.1/24")
    there.plug(here, "lan", "10.9.0.2/24")
    there.count_udp("ip daddr 127.0.0.1")
    source, box, local, laptop = (fleet.machine() for _ in range(4))
    source.publish(write_random(tmp_path / "maps", 1_000_000))
    here.start(source, "--no-lan", "--site", "hq", "--up", "2mbit")
    camp = ["--no-lan", "--site", "camp"]
    here.start(box, *camp, peers=["127.0.0.1:7400"], listen="0.0.0.0:7401")
    here.start(local, *camp, peers=["127.0.0.1:7400", "127.0.0.1:7401"], listen="127.0.0.1:7402")
    there.start(laptop, *camp, peers=["10.9.0.1:7400", "10.9.0.1:7401"])
    wait_until(lambda: all(machine.events("complete") for machine in (box, local, laptop)), "the site's copies")
    assert there.counted() == 0
