"""Paths that do not carry packets of 1,500 bytes."""

import pytest
from harness import snapshot, write_random
from held_link import HeldHost

SIZE = 4_000_000
NARROW_SYMBOL_BYTES = 1088


@pytest.fixture
def file(tmp_path):
    return write_random(tmp_path / "file", SIZE)


def fragments_made(namespace):
    counters = namespace.run("nstat", "-asz", "IpFragCreates", "Ip6FragCreates").splitlines()
    return sum(int(line.split()[1]) for line in counters if line.startswith("Ip"))


def symbols_taken(peer):
    return peer.events("progress")[-1]["packets_innovative"]


@pytest.mark.parametrize(("contact", "mtu"), [("::1", 1280), ("127.0.0.1", 1200), ("127.0.0.1", 700)])
def test_a_known_limit_is_kept_with_no_fragment(fleet, file, lab, contact, mtu):
    island = lab.namespace()
    island.ip(f"link set lo mtu {mtu}")
    source = fleet.machine()
    source.publish(file)
    island.start(source)
    peer = island.start(fleet.machine(), peers=[contact], listen="[::]:0")
    peer.wait_for("complete")
    assert snapshot(peer.out / "maps") == snapshot(file)
    assert symbols_taken(peer) >= SIZE / NARROW_SYMBOL_BYTES
    assert fragments_made(island) == 0
    assert "warning" not in source.log() + peer.log()


def test_a_path_too_narrow_for_a_handshake_carries_fragments(fleet, file, lab):
    island = lab.namespace()
    island.ip("link set lo mtu 576")
    source = fleet.machine()
    source.publish(file)
    island.start(source)
    peer = island.start(fleet.machine(), peers=["127.0.0.1"], listen="127.0.0.1:0")
    peer.wait_for("complete")
    assert snapshot(peer.out / "maps") == snapshot(file)


@pytest.mark.parametrize("longest", [1180, 1000])
def test_a_path_that_drops_long_packets_in_silence_is_found_out(fleet, file, lab, longest):
    office, camp, source = lab.namespace(), lab.namespace(), fleet.machine()
    office.add_switch("lan", "10.9.0.1/24")
    office.ip("link set lan gso_max_segs 1")  # or the filter would see whole trains
    camp.plug(office, "lan", "10.9.0.2/24")
    rule = f"table inet f {{ chain i {{ type filter hook input priority 0; udp length > {longest} drop; }}; }}"
    camp.run("nft", "-f", "-", stdin=rule)
    source.publish(file)
    office.start(source, "--no-lan")
    laptop = camp.start(fleet.machine(), "--no-lan", peers=["10.9.0.1"])
    laptop.wait_for("complete")
    assert snapshot(laptop.out / "maps") == snapshot(file)


def test_a_path_may_narrow_in_the_middle_of_a_transfer(fleet, file, lab):
    island = lab.namespace()
    source = fleet.machine()
    source.publish(file)
    island.start(source)
    held = HeldHost(island, SIZE // 2)
    peer = island.start(fleet.machine(), peers=["127.0.0.1"], listen="127.0.0.1:0")
    peer.wait_for("progress", lambda event: event["packets_innovative"] > 0)
    island.ip("link set lo mtu 1000")
    held.release()
    peer.wait_for("complete")
    assert snapshot(peer.out / "maps") == snapshot(file)
    assert "warning" not in source.log()
