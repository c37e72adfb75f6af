"""State folders that released programs wrote, kept in states/ so that every later release must open them.

To add this release's: KESTREL=build/kestrel python3 tests/system/stored_state.py. Never replace an earlier one.
A build between two releases takes its name as an argument: the last release, a plus sign and its commit.
The keys and secrets in them are throwaway test data.
"""

import contextlib
import fcntl
import os
import shutil
import sys
import tarfile
from pathlib import Path

from harness import Fleet, kestrel, wait_until, write_random, write_tree

STATES = Path(__file__).with_name("states")
HOME = Path("/tmp/kestrel-stored-state")  # ledgers hold absolute paths, so the folders must go back to where they were
UNFINISHED_BYTES = 500_000
WARNING = "# TEST DATA: a throwaway, published with the source code. Never use it for a real fleet.\n"


@contextlib.contextmanager
def fleet_in(home):
    """A new Fleet in a folder with a fixed path, for which tests take turns."""
    home.parent.mkdir(exist_ok=True)
    with home.with_name(home.name + ".lock").open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        shutil.rmtree(home, ignore_errors=True)
        fleet = Fleet(home)
        try:
            yield fleet
        finally:
            fleet.close()
            shutil.rmtree(home)


@contextlib.contextmanager
def fleet_at_home():
    """A Fleet in HOME, with two machines and the files that one of them published."""
    with fleet_in(HOME) as fleet:
        write_tree(HOME / "files/finished", size=10_000)
        write_random(HOME / "files/unfinished", UNFINISHED_BYTES, seed=3)
        yield fleet, fleet.machine("publisher"), fleet.machine("peer")


def restore(archive):
    with tarfile.open(archive) as stored:
        stored.extractall(HOME)


def mark_as_test_data(fleet):
    for file in (fleet.file, *fleet.file.parent.glob("*.key")):
        file.write_text(WARNING + file.read_text())


def wait_for_both(publisher):
    """Until the watcher, whose roster is in HOME, counts two copies of the finished bundle."""
    goal = ["--bundle", "finished", "--expect", "2", "--wait"]
    kestrel("fleet", *publisher.places[:6], *goal, env={**os.environ, "XDG_CACHE_HOME": str(HOME / "cache")})


def worth_storing(member):
    member.uid = member.gid = 0
    member.uname = member.gname = ""
    # Saved addresses would send a test's traffic to ports that it does not own. Spare files only keep room.
    return None if Path(member.name).name in ("contacts", "address") or member.name.endswith(".spare") else member


def store(name):
    archive = STATES / f"{name}.tar.gz"
    with fleet_at_home() as (fleet, publisher, peer):
        mark_as_test_data(fleet)
        publisher.publish(HOME / "files/finished", "finished")
        publisher.start("--name", "office").wait_for("complete")
        options = ["--name", "laptop", "--on-complete", "true", "--link-rate", "100kbit"]
        peer.start(*options, peers=[publisher]).wait_for("complete")
        wait_for_both(publisher)
        publisher.publish(HOME / "files/unfinished", "unfinished")
        peer.wait_for("progress", lambda now: 0 < now["decoded_bytes"] < now["saved_bytes"] - 30_000, name="unfinished")
        peer.kill()
        publisher.stop()
        kestrel("export", HOME / "stick", "--name", "finished", *peer.places[:6])
        with tarfile.open(archive, "x:gz") as stored:
            for folder in ("keys", "publisher/state", "peer/state", "peer/out", "stick", "cache"):
                stored.add(HOME / folder, folder, filter=worth_storing)


def store_takeovers(name):
    """Two machines that have fetched the office's first version. One has signed a second, and one has repeated it."""
    with fleet_at_home() as (fleet, office, _):
        mark_as_test_data(fleet)
        office.publish(HOME / "files/finished")
        office.start()
        for role, options in (("signer", ["--number", "2"]), ("repeater", [])):
            machine = fleet.machine(role).start(peers=[office])
            machine.wait_for("complete")
            machine.stop()
            machine.publish(HOME / "files/finished", "maps", *options)
        with tarfile.open(STATES / f"{name}-takeovers.tar.gz", "x:gz") as stored:
            for folder in ("keys", "signer/state", "signer/out", "repeater/state", "repeater/out"):
                stored.add(HOME / folder, folder, filter=worth_storing)


def edition(number):
    """Each differs from the others in a few bytes, so that an update has a patch."""
    folder = write_tree(HOME / f"files/edition-{number}", size=20_000)
    with (folder / "maps/north.bin").open("r+b") as file:
        file.write(bytes([number]))
    return folder


def sign(machine, *words, code=0):
    return kestrel(*words, "--key", machine.fleet.key, *machine.places[:6], code=code)


def store_history(name):
    """A fleet that has revoked a laptop, replaced its key, withdrawn `forms`, and has `maps` v3 on trial.

    The user of the machine `peer` has added a file to v1.
    """
    with fleet_at_home() as (fleet, office, peer):
        office.publish(edition(1))
        office.publish(HOME / "files/finished", "forms")
        office.start()
        tester, lost = fleet.machine("tester"), fleet.machine("lost")
        for laptop in (peer, tester, lost):
            laptop.start(peers=[office]).wait_for("complete", name="maps")
            laptop.wait_for("complete", name="forms")
        (peer.out / "maps/mine").write_text("a note")
        lost.stop()
        shutil.copy(fleet.file, lost.folder)
        sign(office, "revoke", "lost")
        fleet.key.rename(fleet.key.with_name("old.key"))
        recovery = fleet.key.with_name("recovery.key")
        kestrel("key", "replace", fleet.key, "--recovery", recovery, *office.places[:6])
        sign(office, "withdraw", "forms")
        office.publish(edition(2))
        for laptop in (peer, tester):
            laptop.wait_for("withdrawn")
            laptop.wait_for("complete", name="maps", version=2)
        office.publish(edition(3), "maps", "--to", "tester")
        tester.wait_for("complete", version=3)
        for machine in (peer, tester, office):
            machine.stop()
        kestrel("export", HOME / "stick", *office.places[:6])
        mark_as_test_data(fleet)
        folders = [f"{machine}/{part}" for machine in ("peer", "tester") for part in ("state", "out")]
        with tarfile.open(STATES / f"{name}-history.tar.gz", "x:gz") as stored:
            for path in ("keys", "publisher/state", *folders, "lost/state/identity", "lost/fleet.toml", "stick"):
                stored.add(HOME / path, path, filter=worth_storing)


def store_settings(name):
    """The site `north` takes only `maps`, at 2 Mbit/s, and its machine `peer` has a cap of its own."""
    with fleet_at_home() as (fleet, office, peer):
        office.publish(edition(1))
        sign(office, "set", "up=9mbit", "allowance=5GB/day")
        sign(office, "set", "--site", "north", "only=maps", "down=2mbit", "up=8mbit")
        sign(office, "set", "--machine", "peer", "up=7mbit")
        peer.start("--site", "north", peers=[office.start()]).wait_for("complete")
        office.publish(HOME / "files/finished", "forms")
        wait_until(lambda: any(it["event"] == "skipped" for it in peer.status()))
        peer.stop()
        office.stop()
        kestrel("export", HOME / "stick", *office.places[:6])
        mark_as_test_data(fleet)
        with tarfile.open(STATES / f"{name}-settings.tar.gz", "x:gz") as stored:
            for path in ("keys", "publisher/state", "peer/state", "peer/out", "stick"):
                stored.add(HOME / path, path, filter=worth_storing)


if __name__ == "__main__":
    release = sys.argv[1] if sys.argv[1:] else kestrel("--version").stdout.split()[-1]
    store(release)
    store_history(release)
    store_settings(release)
