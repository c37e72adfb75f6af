"""A withdrawal that is refused changes nothing."""

from harness import expect, known_bug, write_random
from operating import run_on
from small_disk import SmallDisk


@known_bug("a withdrawal that finds no room even after removing the bundle's records leaves the publisher without them")
def test_the_publisher_still_has_its_version(fleet, tmp_path):
    office = fleet.machine()
    office.state.mkdir(exist_ok=True)
    with SmallDisk(office.state / "publications") as disk:  # so that no removal gives it room
        run_on(office, "publish", write_random(tmp_path / "maps", 1000), "--name", "maps", under=disk.enter)
        disk.fill()
        assert "No space left" in run_on(office, "withdraw", "maps", under=disk.enter, code=2).stderr
        expect("maps v1: complete" in run_on(office, "status", under=disk.enter).stdout, "its record is gone")
