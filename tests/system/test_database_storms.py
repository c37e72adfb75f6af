"""Programs that open a database, commit and close it at any moment lose no row."""

import itertools
import os
import random
import subprocess
import sys
from contextlib import nullcontext

import pytest
from databases import AS_OLD_SQLITE, NO_WAIT, Site, version_of
from harness import wait_until
from mounted import BLIND, mounted

SWITCHES = int(os.environ.get("KESTREL_SWITCHES", "15"))
STEPS = [("rename", "*/_versions/*"), ("symlink", "*/out/[_.]*"), ("fsync", "*/out")]
STEPS += [("exchange rename", "*/out/maps"), ("exchange symlink", "*/out/maps")]  # the name goes, and it comes
MOMENTS = [(side, *step) for side, step in itertools.product(("before", "after"), STEPS)]

# An update needs a moment at which no clerk is at work. A slow disk leaves none, so they come ever more seldom.
CLERK = """import itertools, os, random, sqlite3, sys, time
path, name, stop, rest, pause = sys.argv[1:]
first_seen = {}
for n in itertools.takewhile(lambda _: not os.path.exists(stop), itertools.count()):
    time.sleep(random.expovariate(1 / float(pause)))
    age = time.monotonic() - first_seen.setdefault(os.path.realpath(path), time.monotonic())
    if os.path.exists(rest) or random.random() * (age / 3) ** 2 > 1:
        continue
    try:
        database = sqlite3.connect(f"file:{path}?mode=rw", uri=True, isolation_level=None, timeout=100)
    except sqlite3.Error:
        continue
    time.sleep(random.random() * 0.01)
    try:
        database.execute("insert into note values(?)", [f"{name}-{n}"])
        os.write(1, f"{name}-{n}{os.linesep}".encode())
    except sqlite3.Error:
        pass
    database.close()"""


def update_beside_clerks(site, barrier, rest):
    """A file that a clerk changes before the peer calls it complete is not, and its repair waits for a rest."""

    def said(**fields):
        return any({"version": site.version, **fields}.items() <= event.items() for event in site.peer.events())

    # Or else the clerks could use up the version's restores before they are told to rest.
    with barrier.before("rename", f"*/_versions/maps/{site.version + 1}-*", skip=1) as repair:
        site.update()
        wait_until(
            lambda: repair.arrivals or said(event="complete") or said(event="discarded") or said(phase="modified")
        )
        if not said(event="complete"):
            rest.touch()
    site.peer.wait_for("complete", version=site.version)
    assert version_of(site.database) == site.version
    rest.unlink(missing_ok=True)


def kill_in_an_update(site, barrier, chance):
    side, calls, path = chance.choice(MOMENTS)
    if path == "*/out/maps" and (site.peer.state / "links").exists():  # the name stays, and its pointer changes
        calls, path = "rename", "*/links/.current/maps"
    with getattr(barrier, side)(calls, path) as stop:
        site.update()
        stop.wait()
        site.peer.kill()
    site.start()


@pytest.mark.parametrize("setting", ["wal", "rollback", "lone", "overlay", "bindfs", "no leases", "old SQLite"])
@pytest.mark.parametrize("kills", [False, True])
def test_programs_that_open_commit_and_close_lose_no_row_across_many_switches(fleet, barrier, tmp_path, setting, kills):
    chance = random.Random(1)
    peer, leaseless = fleet.machine(), setting == "no leases"
    with mounted(setting, peer.out) if setting in ("overlay", "bindfs") else nullcontext():
        journal = "delete" if setting == "rollback" else "wal"
        under, options = (BLIND, NO_WAIT) if leaseless else ((), ())  # or another user's database holds every switch
        site = Site(fleet, setting == "lone", journal, [*barrier.under(), *under], peer, options)
        command = [sys.executable, "-c", AS_OLD_SQLITE + CLERK if "old" in setting else CLERK, site.database]
        with (tmp_path / "committed").open("a") as committed:
            orders = [tmp_path / "stop", tmp_path / "rest", "0.06"]
            clerks = [subprocess.Popen([*command, name, *orders], stdout=committed) for name in "abc"]
        try:
            for _ in range(SWITCHES):
                if leaseless:
                    os.chown(site.database, 12345, -1)
                if kills:
                    kill_in_an_update(site, barrier, chance)
                    # A version that was installed before the kill has been changed since, and is not complete.
                    wait_until(lambda: version_of(site.database) == site.version)
                else:
                    update_beside_clerks(site, barrier, tmp_path / "rest")
            wait_until((tmp_path / "committed").read_text)
        finally:
            (tmp_path / "stop").touch()
            for clerk in clerks:
                clerk.wait()
        rows = set((tmp_path / "committed").read_text().split())
        print(f"{len(rows)} rows")
        site.update()
        assert rows - site.settled_rows() == set()
