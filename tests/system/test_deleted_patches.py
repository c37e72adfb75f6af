"""The folder of patches may be deleted at any time."""

import shutil

from harness import snapshot, write_random
from test_patched_updates import sprinkle


def test_a_holder_stops_offering_a_patch_that_has_been_deleted(fleet, tmp_path):
    tiles = write_random(tmp_path / "tree/tiles", 2_000_000)
    office, laptop = fleet.source(tiles.parent), fleet.machine()
    laptop.start(peers=[office]).wait_for("complete")
    for machine in (laptop, office):
        machine.stop()
    sprinkle(tiles, 1)
    office.publish(tiles.parent)
    office.start().wait_for("complete", version=2)
    shutil.rmtree(office.state / "patches")
    laptop.start(peers=[office]).wait_for("complete", version=2)
    assert snapshot(laptop.out / "maps") == snapshot(tiles.parent)
