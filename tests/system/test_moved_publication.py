"""A publisher that has a copy in its output folder follows its files too, when they are published from a new place."""

import shutil

import pytest
from harness import snapshot, wait_until, write_tree
from trees import kept


@pytest.fixture
def source(fleet, tmp_path):
    machine = fleet.machine()
    (machine.out / "maps").mkdir(parents=True)
    machine.publish(write_tree(tmp_path / "tree"))
    machine.start().wait_for("complete")
    assert snapshot(machine.out / "maps") == snapshot(tmp_path / "tree")
    return machine


@pytest.mark.parametrize("running", [True, False], ids=["running", "stopped"])
def test_it_serves_and_repairs_from_the_new_place(fleet, source, tmp_path, running):
    if not running:
        source.stop()
    moved = (tmp_path / "tree").rename(tmp_path / "moved")
    assert {"version": 1, "unchanged": True}.items() <= source.publish(moved).items()
    (source.out / "maps").resolve().rename(tmp_path / "deleted")
    shutil.rmtree(tmp_path / "deleted")
    if not running:
        source.start()
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete", version=1)
    assert snapshot(peer.out / "maps") == snapshot(moved)
    wait_until(lambda: (source.out / "maps").exists() and source.status()[0]["complete"], "the repair")
    assert snapshot(source.out / "maps") == snapshot(moved)
    assert not kept(source)
