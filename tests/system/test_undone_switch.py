"""A switch that is moved back has shown the new tree. That loses nothing, and does not go on for ever."""

import os
import subprocess
import sys
from contextlib import contextmanager

import pytest
from databases import Stayer, tampered
from harness import snapshot, wait_until, write_random
from test_open_databases import Site

FOLLOWER = """import os, time
while True:
    os.close(os.open("notes", os.O_RDWR))
    print(flush=True)
    time.sleep(0.02)"""


def test_a_program_that_keeps_opening_the_old_database_from_its_working_folder_holds_nothing_up(fleet):
    site = Site(fleet)
    with subprocess.Popen([sys.executable, "-c", FOLLOWER], cwd=site.database.parent, stdout=subprocess.PIPE) as reader:
        try:
            assert reader.stdout.readline()
            site.update()
            site.peer.wait_for("complete", version=2)
        finally:
            reader.kill()


@contextmanager
def undone_switch(site):
    """A program opens the old database as the trees are exchanged, and stays. Gives a handle on the new readme."""
    old, readme = site.database.stat().st_ino, site.peer.out / "maps/readme"
    write_random(site.top / "readme", 100, seed=2)
    with tampered(site.peer, "renameat2", "delay_enter=3s:delay_exit=3s:when=1") as entered:
        site.update()
        entered()
        with subprocess.Popen(["sh", "-c", 'exec 3<>"$0"; read _', site.database], stdin=subprocess.PIPE):
            wait_until(lambda: site.database.stat().st_ino != old)
            with readme.open("ab", buffering=0) as handle:
                site.wait_until_held()
                assert site.database.stat().st_ino == old
                yield handle


def kept(site, text):
    return any(text in path.read_bytes() for path in site.peer.out.glob("_aside/*/readme"))


def test_what_is_written_to_the_new_tree_meanwhile_is_set_aside(fleet):
    site = Site(fleet)
    with undone_switch(site) as readme:
        readme.write(b"mine")
    site.peer.wait_for("complete", version=2)
    assert kept(site, b"mine")
    assert snapshot(site.peer.out / "maps") == snapshot(site.top)


def test_it_is_set_aside_too_if_another_version_overtakes_that_one(fleet):
    site = Site(fleet)
    with undone_switch(site) as readme:
        site.update()
        wait_until(lambda: site.peer.status()[0]["version"] == 3)
        readme.write(b"mine")
    site.peer.wait_for("complete", version=3)
    wait_until(lambda: kept(site, b"mine"))


@pytest.mark.parametrize("journal", ["wal", "delete"])
def test_a_program_that_stands_in_the_old_tree_begins_no_log_in_the_new_one(fleet, journal):
    site, rows = Site(fleet, journal=journal), set()
    old, folder = site.database.stat().st_ino, os.open(site.database.parent, os.O_RDONLY)
    with tampered(site.peer, "renameat2", "delay_exit=5s:when=1"):
        site.update()
        wait_until(lambda: site.database.stat().st_ino != old)
        program = Stayer("notes", rows, f"/proc/{os.getpid()}/fd/{folder}")
        program.wait_until_open()
    os.close(folder)
    program.commit("mine")
    assert not [
        log for log in site.peer.out.glob(".kestrel/maps@*/notes-*") if log.is_file() and ".old" not in str(log)
    ]
    program.process.kill()
    program.close()
    assert site.settled_rows() == rows
    assert snapshot(site.peer.out / "maps") == snapshot(site.top)


def test_a_changed_database_of_the_new_tree_goes_aside_without_its_stoppers(fleet):
    site = Site(fleet)
    with undone_switch(site):
        (stopper,) = site.peer.out.glob(".kestrel/maps@*/*-wal")
        with stopper.with_name("notes").open("r+b") as database:
            database.seek(-4, os.SEEK_END)
            database.write(b"mine")
    site.peer.wait_for("complete", version=2)
    assert any(path.read_bytes().endswith(b"mine") for path in site.peer.out.glob("_aside/*/notes"))
    assert not [path for path in site.peer.out.glob("_aside/*/*") if path.is_symlink()]
