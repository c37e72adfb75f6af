"""What the owner closes while the peer is busy with an update, or stuck, stays closed."""

import shutil

import pytest
from harness import wait_until, write_random
from small_disk import SmallDisk


@pytest.mark.parametrize("fate", ["saved over", "removed", "removed with its folder"])
def test_a_file_that_is_closed_during_an_update_need_not_last_until_the_switch(fleet, tmp_path, fate):
    source, laptop = fleet.source(write_random(tmp_path / "tree/patients", 1000).parent), fleet.machine()
    laptop.start("--down", "200kbit", peers=[source]).wait_for("complete")
    source.publish(write_random(tmp_path / "tree/film", 20_000_000).parent)
    laptop.wait_for("progress", lambda event: event["saved_bytes"] > 0, version=2)
    path = laptop.out / "maps/patients"
    path.chmod(0o400)
    wait_until(lambda: b"patients" in (laptop.state / "access/maps.record").read_bytes(), "the record")
    if fate == "saved over":
        write_random(tmp_path / "saved", 1000).rename(path)
    elif fate == "removed":
        path.unlink()
    else:
        shutil.rmtree(path.parent)
    laptop.stop()
    laptop.start(peers=[source]).wait_for("complete", version=2)
    assert [(laptop.out / "maps" / name).stat().st_mode & 0o777 for name in ("patients", "film")] == [0o400, 0o444]


def test_a_file_that_is_closed_while_its_version_is_stuck_is_restored_closed(fleet, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "tree/patients", 1000).parent), fleet.machine()
    path = laptop.out / "maps/patients"
    with SmallDisk(laptop.state) as disk:
        command = [*disk.enter, *laptop.command(peers=[source])]
        laptop.launch(command)
        laptop.wait_for("complete")
        laptop.stop()
        disk.fill()
        laptop.launch(command)
        laptop.wait_for("progress", phase="disk full")
        path.chmod(0o400)
        wait_until(lambda: b"patients" in (disk.folder / "access/maps.record").read_bytes(), "the record")
        path.unlink()
        disk.free()
        laptop.wait_for("complete")
        laptop.stop()
    assert path.stat().st_mode & 0o777 == 0o400
