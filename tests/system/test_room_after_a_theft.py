"""A thief's version that is hidden does not keep the honest one off a small disk."""

import os

from harness import snapshot, wait_until, write_random
from operating import enrol, run_on
from test_tight_disks import MB, volume


def test_a_hidden_version_gives_its_room_to_its_successor_and_leaves_a_users_file(fleet, tmp_path):
    office, laptop, thief = (enrol(fleet, name) for name in ("office", "laptop", "thief"))
    forged = write_random(tmp_path / "forged/tiles", 6 * MB, 1).parent
    honest = write_random(tmp_path / "honest/tiles", 6 * MB, 2).parent
    thief.publish(forged, "maps")
    with volume(laptop.out, 10):
        laptop.start(peers=[office.start()])
        thief.start(peers=[office])
        for machine in (office, laptop):
            machine.wait_for("complete")
        thief.stop()
        (laptop.out / "maps/notes").write_text("mine")
        office.fleet.key = tmp_path / "new.key"
        recovery = fleet.key.with_name("recovery.key")
        run_on(office, "key", "replace", office.fleet.key, "--recovery", recovery, "--drop", "maps")
        wait_until(lambda: not os.path.lexists(laptop.out / "maps"), "the thief's version to be hidden")
        office.publish(honest, "maps", "--number", "2")
        laptop.wait_for("complete", version=2)
        assert snapshot(laptop.out / "maps") == snapshot(honest)
        assert [path.read_text() for path in laptop.out.glob("_versions/maps/**/notes")] == ["mine"]
        laptop.stop()
