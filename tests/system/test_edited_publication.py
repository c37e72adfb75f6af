"""The published folder is edited before every laptop has it."""

import shutil

import pytest
from harness import kestrel, snapshot, write_random, write_tree


@pytest.mark.parametrize(
    "edit",
    [
        lambda top: write_random(top / "maps/north.bin", 500_000, seed=7),
        lambda top: (top / "tool").chmod(0o644),
        shutil.rmtree,
    ],
    ids=["rewritten", "no longer executable", "removed"],
)
def test_laptops_get_it_from_the_publishers_snapshot(fleet, tmp_path, edit):
    tree = write_tree(tmp_path / "tree")
    signed, office = snapshot(tree), fleet.source(tree)
    edit(tree)
    laptop = fleet.machine().start(peers=[office])
    laptop.wait_for("complete")
    assert snapshot(laptop.out / "maps") == signed
    office.wait_for("complete", lambda event: event["path"].startswith(str(office.state)))
    assert str(tree) in office.log()
    kestrel("verify", *office.places)
    assert not (office.out / "maps").exists()


def test_a_publisher_without_a_snapshot_gets_its_copy_back_from_the_fleet(fleet, tmp_path):
    tree = write_tree(tmp_path / "tree")
    signed, office = snapshot(tree), fleet.source(tree)
    fleet.machine().start(peers=[office]).wait_for("complete")
    shutil.rmtree(office.state / "publisher/maps.snapshots")
    edited = snapshot(write_random(tree / "tool", 5000, seed=7).parent)
    office.wait_for("complete", path=str(office.out / "maps"))
    assert snapshot(office.out / "maps") == signed
    assert snapshot(tree) == edited
