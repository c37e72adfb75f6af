"""One copy of a patch serves a whole site."""

from harness import snapshot, write_random
from test_cast import bytes_sent
from test_patches import sprinkle

LAPTOPS = 5


def test_the_office_sends_about_one_copy(fleet, lab, tmp_path):
    hub = lab.namespace()
    hub.add_switch("lan")
    office, *hosts = (lab.namespace().plug(hub, "lan", f"192.168.7.{number + 1}/24") for number in range(LAPTOPS + 1))
    source, laptops = fleet.machine(), [fleet.machine() for _ in hosts]
    file = write_random(tmp_path / "maps", 10_000_000)

    def deliver(version, *source_options):
        patch_bytes = source.publish(file)["patch_bytes"]
        office.start(source, "--no-lan", "--site", "hq", *source_options).wait_for("complete", version=version)
        before = bytes_sent(office)
        for host, laptop in zip(hosts, laptops, strict=True):
            options = ["--no-lan", "--site", "camp"]
            laptop.launch([*host.enter, *laptop.command(*options, peers=["192.168.7.1:7400"], listen="[::]:7400")])
        for laptop in laptops:
            laptop.wait_for("complete", version=version)
            assert snapshot(laptop.out / "maps") == snapshot(file)
        for machine in [source, *laptops]:
            machine.stop()
        return (bytes_sent(office) - before) / (patch_bytes or 1)

    deliver(1)
    sprinkle(file, 7, every=400, length=100)
    assert deliver(2, "--link-up", "8mbit") < LAPTOPS / 2
