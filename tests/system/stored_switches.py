"""Machines that a released program left when it was killed as it changed OUT/NAME. See stored_state.py.

To add a release's: KESTREL=build/kestrel python3 tests/system/stored_switches.py NAME MACHINE...
Never replace an earlier one.
Each machine has had versions 1 and 2. A program has committed the row "mine" to the second, and died with its log.
"""

import os
import signal
import sys
import tarfile
from contextlib import closing
from pathlib import Path

from barrier import Barrier
from databases import make_database, program
from harness import KESTREL, kestrel, wait_until, write_random
from stored_state import STATES, fleet_in, mark_as_test_data, worth_storing

HOMES = Path("/tmp/kestrel-stored-switches")
# What the peer was doing, and on which side of which call it was killed. "fallback" is an update with no exchange.
# "relink" is one that takes the name away for a moment, as a folder with a database has it since 0.4.0.
SCENES = {
    "update-before": ("before", "exchange", "*/out/maps"),
    "update-after": ("after", "exchange", "*/out/maps"),
    "repair-before": ("before", "exchange", "*/out/maps"),
    "repair-after": ("after", "exchange", "*/out/maps"),
    "relink-before": ("before", "rename", "*/out/maps"),
    "relink-after": ("after", "rename", "*/out/maps"),
    "fallback-after": ("after", "rename", "*/out/maps"),
    "fallback-between": ("before", "fsync", "*/out"),
    "withdrawal-before": ("before", "rename", "*/out/maps"),
    "withdrawal-after": ("after", "rename", "*/out/maps"),
    "settling-between": ("after", "rename", "*.old-wal"),
    "pruning-between": ("before", "unlink", "*.old*readme"),
}


def write_version(folder, version, lone):
    """Returns what to publish."""
    database = make_database(folder / "notes", version)
    write_random(folder / "readme", 100, seed=version)
    write_random(folder / "same", 100)
    return database if lone else folder


def play(fleet, barrier, kind, scene):
    source, peer = fleet.machine("source"), fleet.machine("peer")
    side, call, path = SCENES[scene]

    def publish(version):
        source.publish(write_version(fleet.folder / f"signed/{version}", version, kind == "lone"))

    publish(1)
    exfat = {"LD_PRELOAD": str(Path(KESTREL).with_name("libexfat_shim.so"))} if "fallback" in scene else {}
    peer.start(peers=[source.start()], env=barrier.env({**os.environ, **exfat}))
    peer.wait_for("complete")
    publish(2)
    peer.wait_for("complete", version=2)
    with program(peer.out / ("maps" if kind == "lone" else "maps/notes")) as commit:
        commit("mine")
        stop = getattr(barrier, side)(call, path)
        if "withdrawal" in scene:
            kestrel("withdraw", "maps", "--key", fleet.key, *source.places[:6])
        elif "repair" not in scene:
            publish(3)
        waits = ("could lose rows", "once that program has closed it")
        wait_until(lambda: "repair" in scene or stop.arrivals or any(words in peer.log() for words in waits))
        commit.process.kill()
    with stop:
        stop.wait()
        for children in Path(f"/proc/{peer.process.pid}/task").glob("*/children"):
            for child in children.read_text().split():
                os.kill(int(child), signal.SIGKILL)  # it would finish what the kill cuts short
        peer.kill()
    source.stop()


def store(name, *machines):
    """`machines` are such as lone-update-after."""
    with tarfile.open(STATES / f"{name}-switches.tar.gz", "x:gz") as stored, closing(Barrier()) as barrier:
        for machine in machines:
            with fleet_in(HOMES / machine) as fleet:
                mark_as_test_data(fleet)
                play(fleet, barrier, *machine.split("-", 1))
                stored.inodes.clear()  # or it would take a number that has been used again for a hard link
                for folder in ("keys", "peer/state", "peer/out", "signed"):
                    stored.add(fleet.folder / folder, f"{machine}/{folder}", filter=worth_storing)


if __name__ == "__main__":
    store(*sys.argv[1:])
