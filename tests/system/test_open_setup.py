"""Open bugs of installing, settings and room."""

import shutil
import subprocess

from harness import expect, known_bug, wait_until, write_random, write_tree
from mounted import run
from small_disk import SmallDisk


@known_bug("a peer whose ReadWritePaths= names a folder on a drive goes on using the drive after it is unmounted")
def test_a_peer_with_its_own_mount_of_the_folder_lets_an_unmounted_drive_go(fleet, tmp_path):
    source, laptop, point = fleet.source(write_tree(tmp_path / "v1")), fleet.machine(), tmp_path / "disk/drive"
    laptop.out = point / "out"
    with SmallDisk(point.parent) as machine:
        script = 'mount --make-shared "${0%/*}"; mkdir "$0"; mount -t tmpfs none "$0"; mkdir "$0/out"'
        run(*machine.enter, "sh", "-ec", script, point)
        sandbox = ["unshare", "--mount", "--propagation=slave", "sh", "-ec", 'mount --bind "$0" "$0"; exec "$@"']
        laptop.launch([*machine.enter, *sandbox, laptop.out, *laptop.command(peers=[source])])
        laptop.wait_for("complete")
        if subprocess.run([*machine.enter, "umount", point], check=False).returncode != 0:
            return
        source.publish(write_tree(tmp_path / "v2", seed=2), "maps", "--allow-shrink")
        wait_until(lambda: len(laptop.events("complete")) > 1 or "is not mounted" in laptop.log())
        expect(len(laptop.events("complete")) == 1, "version 2 is called complete, on the drive that was unmounted")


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
