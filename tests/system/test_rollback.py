"""`kestrel rollback` signs earlier content again."""

import shutil

import pytest
from harness import events_in, kestrel, snapshot, write_random

MB = 1_000_000


def roll_back(machine, *options, code=0):
    return kestrel("rollback", "maps", "--key", machine.fleet.key, *machine.places[:6], "--json", *options, code=code)


def signed(machine, *options):
    [event] = events_in(roll_back(machine, *options).stdout)
    return event


def write_edition(top, edition):
    write_random(top / "same", MB)
    write_random(top / "maps/north", 3 * MB, seed=edition)
    write_random(top / f"only-in-{edition}", 5000, seed=edition).chmod(0o755)
    return top


@pytest.mark.parametrize("in_place", [False, True])
def test_going_back_moves_almost_nothing_and_a_newcomer_gets_it_too(fleet, tmp_path, in_place):
    first = snapshot(write_edition(tmp_path / "v1", 1))
    source = fleet.source(tmp_path / "v1")
    peer = fleet.machine().start(peers=[source])
    content_hash = peer.wait_for("complete")["content_hash"]
    second = write_edition(tmp_path / ("v1" if in_place else "v2"), 2)
    source.publish(second, "maps", "--allow-shrink")
    peer.wait_for("complete", version=2)

    assert signed(source, "--dry-run")["event"] == "dry_run"
    event = signed(source)
    assert (event["version"], event["content_of"], event["content_hash"]) == (3, 1, content_hash)
    assert (event["changed"], event["removed"]) == (["maps/north"], ["only-in-2"])
    assert peer.wait_for("complete", version=3)["content_hash"] == content_hash
    assert snapshot(peer.out / "maps") == first
    assert peer.events("progress")[-1]["packets_received"] * 1200 < 0.01 * 4 * MB
    peer.stop()

    newcomer = fleet.machine().start(peers=[source])
    assert newcomer.wait_for("complete")["version"] == 3
    assert snapshot(newcomer.out / "maps") == first
    source.wait_for("complete", version=3)


def test_it_passes_over_versions_with_the_same_content_and_can_name_one(fleet, tmp_path):
    office = fleet.machine()
    hashes = [office.publish(write_edition(tmp_path / f"v{n}", n), "maps", "--allow-shrink") for n in (1, 2, 3)]
    office.publish(tmp_path / "v3", "maps", "--number", "9")
    assert signed(office, "--dry-run")["content_of"] == 2
    assert signed(office, "--content-of", "1")["content_hash"] == hashes[0]["content_hash"]
    assert "to version 9 or 3 or 2" in roll_back(office, "--content-of", "7", code=2).stderr


def test_it_refuses_when_there_is_nothing_to_go_back_to(fleet, tmp_path):
    office = fleet.machine()
    assert "no bundle named maps" in roll_back(office, code=2).stderr
    office.publish(write_edition(tmp_path / "v1", 1))
    assert "before version 1" in roll_back(office, code=2).stderr


def test_without_the_files_it_refuses_unless_it_may_rely_on_the_fleet(fleet, tmp_path):
    first = snapshot(write_edition(tmp_path / "v1", 1))
    source = fleet.source(tmp_path / "v1")
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete")
    source.publish(write_edition(tmp_path / "v2", 2), "maps", "--allow-shrink")
    peer.wait_for("complete", version=2)
    write_random(tmp_path / "v1/maps/north", 3 * MB, seed=7)
    shutil.rmtree(source.state / "publisher/maps.snapshots", ignore_errors=True)
    assert "no longer has the files of version 1" in roll_back(source, code=2).stderr
    assert signed(source, "--from-fleet")["version"] == 3
    peer.wait_for("complete", version=3)
    assert snapshot(peer.out / "maps") == first


def test_it_undoes_a_withdrawal(fleet, tmp_path):
    source = fleet.source(write_edition(tmp_path / "v1", 1))
    kestrel("withdraw", "maps", "--key", fleet.key, *source.places[:6])
    assert signed(source)["content_of"] == 1
    peer = fleet.machine().start(peers=[source])
    assert peer.wait_for("complete")["version"] == 3
    assert snapshot(peer.out / "maps") == snapshot(tmp_path / "v1")
