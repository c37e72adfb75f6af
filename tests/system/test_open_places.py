"""Open bugs about the places that a version is served from or installed in. See README.md."""

import subprocess

from harness import expect, known_bug, wait_until, write_random
from mounted import mounted
from test_room import begin_both


@known_bug("where no blocks can be taken ahead, two bundles that have only just begun both wait if their room is taken")
def test_one_of_two_bundles_finishes_on_exfat_when_the_room_for_both_is_taken_early(fleet, held, tmp_path):
    source, laptop = fleet.machine(), fleet.machine()
    for name in ("maps", "books"):
        for number in range(30):
            write_random(tmp_path / name / str(number), 600_000, f"{name} {number}")
        source.publish(tmp_path / name, name)
    link = held(source.start())
    with mounted("exfat", laptop.out):
        begin_both(laptop, laptop.command(peers=[link]), link, total=0)
        laptop.stop()
        link.release()
        subprocess.run(["sh", "-c", 'cat /dev/zero > "$0"', laptop.out / "film"], capture_output=True, check=False)
        laptop.start(peers=[source])
        wait_until(lambda: laptop.events("complete") or laptop.log().count("is too full") >= 2)
        laptop.stop()
    expect(laptop.events("complete"), "neither has room to finish")
