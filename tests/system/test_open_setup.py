"""Open bugs of installing, settings and room."""

import shutil

from harness import expect, known_bug, wait_until, write_random
from small_disk import SmallDisk


@known_bug("two half-fetched bundles both stay stuck when another program takes the room that was reserved for them")
def test_one_of_two_bundles_finishes_when_the_room_for_both_is_taken(fleet, tmp_path):
    source, laptop = fleet.machine(), fleet.machine()
    for seed, name in enumerate(["maps", "books"]):
        (tmp_path / name).mkdir()
        write_random(tmp_path / name / "data", 20_000_000, seed)
        source.publish(tmp_path / name, name)
    source.start("--up", "20mbit")
    with SmallDisk(laptop.out, "60M") as disk:
        command = [*disk.enter, *laptop.command(peers=[source])]
        laptop.launch(command)
        laptop.wait_for("listening")
        wait_until(lambda: sum(bundle["decoded_bytes"] > 0 for bundle in laptop.status()) == 2)
        laptop.stop()
        assert not laptop.events("complete")
        disk.fill()
        assert shutil.disk_usage(disk.folder).free == 0
        laptop.launch(command)
        wait_until(lambda: laptop.events("complete") or laptop.log().count("is too full") >= 2)
        expect(laptop.events("complete"), "neither has room to finish")
