"""A laptop that has only IPv6."""

from harness import snapshot, write_random


def test_it_reaches_an_ipv4_contact_at_the_address_that_nat64_gives_it(fleet, tmp_path, lab):
    """The source itself stands at that address, in place of a translator."""
    island, source, laptop = lab.namespace(), fleet.machine(), fleet.machine()
    island.ip("address add 2001:db8:64::192.0.2.33/128 dev lo nodad")
    hosts = tmp_path / "hosts"
    hosts.write_text("2001:db8:64::192.0.0.170 ipv4only.arpa\n")
    maps = write_random(tmp_path / "maps", 100_000)
    source.publish(maps)
    island.start(source, "--no-lan")
    with_hosts = ["unshare", "-m", "sh", "-c", f'mount --bind {hosts} /etc/hosts && exec "$@"', "sh"]
    laptop.launch([*island.enter, *with_hosts, *laptop.command("--no-lan", peers=["192.0.2.33"], listen="[::]:0")])
    laptop.wait_for("complete")
    assert snapshot(laptop.out / "maps") == snapshot(maps)
