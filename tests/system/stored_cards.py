"""Laptops on which a released program has installed to a drive that cannot exchange names. See stored_state.py.

To add a release's: KESTREL=build/kestrel python3 tests/system/stored_cards.py NAME
Never replace an earlier one.
Each has version 3 of the folder `maps`, which only removed the file `wrong`, and the lone database `notes`. Its drive
also has a backup of version 2.
"""

import sys
import tarfile
from contextlib import contextmanager
from pathlib import Path

from cards import name_of
from databases import make_database
from harness import write_random
from mounted import run
from stored_state import STATES, fleet_in, mark_as_test_data, worth_storing

HOMES = Path("/tmp/kestrel-stored-cards")
DRIVES = {"exfat": ("exfat-fuse", ["mkfs.exfat"]), "ntfs": ("ntfs-3g", ["mkntfs", "-q", "-F", "-f"])}


@contextmanager
def laptop_with_card(fleet, kind):
    """Mounts the image in the fleet's folder."""
    laptop, card = fleet.machine("laptop"), fleet.folder / "card"
    laptop.out = card / "out"
    card.mkdir()
    run("mount", "-t", DRIVES[kind][0], "-o", "loop", fleet.folder / "image", card)
    try:
        yield laptop
    finally:
        if laptop.process:
            laptop.kill()
        run("umount", card)


def play(fleet, laptop):
    source, maps = fleet.machine("source"), fleet.folder / "signed/maps"
    source.publish(write_random(maps / "roads", 5001).parent)
    source.publish(make_database(maps.with_name("notes"), journal="delete"), "notes")
    laptop.start(peers=[source.start()]).wait_for("complete", name="notes")
    laptop.wait_for("complete", name="maps")
    source.publish((wrong := write_random(maps / "wrong", 100)).parent)
    laptop.wait_for("complete", version=2)
    run("cp", "-r", "--preserve=timestamps", f"{name_of(laptop)}/.", laptop.out.with_name("backup"))
    wrong.unlink()
    source.publish(maps)
    laptop.wait_for("complete", version=3)
    laptop.stop()


def store(name):
    with tarfile.open(STATES / f"{name}-cards.tar.xz", "x:xz") as stored:
        for kind, (_, make) in DRIVES.items():
            with fleet_in(HOMES / f"{name}-{kind}") as fleet:
                mark_as_test_data(fleet)
                run("truncate", "-s", "16M", fleet.folder / "image")
                run(*make, fleet.folder / "image")
                with laptop_with_card(fleet, kind) as laptop:
                    play(fleet, laptop)
                stored.inodes.clear()  # or it would take a number that has been used again for a hard link
                for path in ("keys", "laptop/state", "image", "signed"):
                    stored.add(fleet.folder / path, f"{fleet.folder.name}/{path}", filter=worth_storing)


if __name__ == "__main__":
    store(sys.argv[1])
