"""Open bugs about the places that a version is served from or installed in. See docs/known-issues.md."""

import subprocess
import time

from harness import expect, known_bug, wait_until, write_random, write_tree
from mounted import mounted
from small_disk import SmallDisk
from test_room import begin_both


@known_bug("a seed that loses a file once it is complete is not made up for until the peer starts again")
def test_a_file_that_a_complete_seed_loses_is_fetched(fleet, tmp_path):
    source, seed = fleet.source(write_tree(tmp_path / "tree")), write_tree(tmp_path / "seed")
    peer = fleet.machine().start("--seed-from", seed, peers=[source])
    peer.wait_for("complete", path=str(seed))
    (seed / "maps/north.bin").unlink()
    peer.wait_for_log("north.bin")
    time.sleep(25)  # a seed that is missing as a whole is waited for 20 s
    expect(len(peer.events("complete")) == 2, "it waits though a holder is in reach")


@known_bug("the room that is kept over a restart leaves out the unused ends of small files' blocks")
def test_a_restart_leaves_the_room_to_a_download_of_many_small_files(fleet, held, barrier, tmp_path):
    for number in range(3000):
        write_random(tmp_path / "forms" / str(number), 800, number)
    source, laptop = fleet.source(tmp_path / "forms"), fleet.machine()
    link = held(source, 1_000_000)
    with SmallDisk(laptop.out, "20M") as disk:
        laptop.launch([*disk.enter, *laptop.command(peers=[link])])
        laptop.wait_for("progress", lambda event: event["saved_bytes"] > 0)
        laptop.stop()
        link.release()
        source.publish(write_random(tmp_path / "film", 11_000_000), "film")
        [staged] = disk.folder.glob(".kestrel/maps@" + "?" * 16)
        with barrier.before("stat", laptop.out / ".kestrel" / staged.name / "0"):
            laptop.launch([*disk.enter, *laptop.command(peers=[source])], env=barrier.env())
            wait_until(lambda: "too full for film" in laptop.log() or laptop.events("complete"))
            taken = laptop.events("complete")
        laptop.stop()
    expect(not taken, "a later bundle has taken the room that the first one needs")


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
