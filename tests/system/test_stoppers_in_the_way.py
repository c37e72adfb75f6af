"""A stopper is placed though a signed file has its name, and no switch is made without one that the disk refused."""

import os
import signal
import sqlite3
import subprocess
import sys
from contextlib import closing, suppress

import pytest
from databases import Stayer, program, tampered, unfinished_work
from harness import expect, known_bug, wait_until
from test_database_readers import late_reader, reader_of, version_in
from test_open_databases import Site
from test_versions import withdraw

SIGNED_LOGS = ("-wal", "-shm")


def undo_a_switch(site, rows):
    """Returns a program that stands in the old tree, and has connected just after the exchange."""
    old, folder = site.database.stat().st_ino, os.open(site.database.parent, os.O_RDONLY)
    with tampered(site.peer, "renameat2", "delay_exit=3s:when=1"):
        site.update(SIGNED_LOGS)
        wait_until(lambda: site.database.stat().st_ino != old)
        first = Stayer("notes", rows, f"/proc/{os.getpid()}/fd/{folder}")
        first.wait_until_open()
    os.close(folder)
    site.peer.wait_for("progress", phase="files in use")
    return first


@pytest.mark.parametrize("restart", [False, True])
def test_a_program_in_the_old_tree_does_not_write_to_the_signed_log_of_the_new_one(fleet, restart):
    site, rows = Site(fleet), set()
    first = undo_a_switch(site, rows)
    if restart:
        site.peer.stop()
        site.start().wait_for("progress", phase="files in use")
    second = Stayer(site.database, rows)
    second.wait_until_open()
    for number in range(1200):  # past SQLite's automatic checkpoint
        first.commit(f"first{number}")
        second.commit(f"second{number}")
    first.close()
    second.close()
    lost = rows - site.settled_rows()
    assert not lost, f"{len(lost)} of {len(rows)} rows are lost"


@pytest.mark.parametrize("journal", ["wal", "delete"])
def test_a_reader_that_queries_just_after_the_exchange_is_not_given_a_signed_log(fleet, journal):
    site, texts = Site(fleet, journal=journal), [("committed",)]
    with unfinished_work(site.database) as die:
        site.update(SIGNED_LOGS if journal == "wal" else ["-journal"])
        site.wait_until_held()
        with late_reader(site, die) as reader, closing(reader), suppress(sqlite3.OperationalError):
            texts = reader.execute("select distinct substr(text, 1, 9) from note").fetchall()
    assert texts == [("committed",)], f"it reads {texts}"


def test_a_lone_database_is_not_read_with_the_old_log_if_no_stopper_can_be_made(fleet):
    site, version = Site(fleet, lone=True), 2
    old = site.database.stat().st_ino
    with program(site.database) as commit:
        commit("old" * 3000)  # the file grows, so its first page goes to the log
        site.update()
        site.wait_until_held()
        with tampered(site.peer, "/^symlink", "error=ENOSPC:when=1"):
            commit.process.kill()
            while site.database.stat().st_ino == old:  # the switch takes only 50 ms
                assert site.peer.process.poll() is None
            site.peer.process.send_signal(signal.SIGSTOP)
            with reader_of(site.database) as reader, suppress(sqlite3.OperationalError):
                version = version_in(reader)
            site.peer.process.send_signal(signal.SIGCONT)
    assert version == 2, "the file of version 2 is read with the log of version 1"


def restart_alone(site):
    """The laptop has all of version 2, and so needs nobody."""
    site.source.stop()
    site.start()
    wait_until(lambda: site.peer.events("complete") or site.peer.events("discarded"))
    assert not site.peer.events("discarded")


@pytest.mark.parametrize("journal", ["wal", "delete"])
def test_a_kill_before_the_exchange_keeps_a_download_with_a_signed_log(fleet, journal):
    site = Site(fleet, journal=journal)
    with unfinished_work(site.database) as die:
        site.update(["-wal" if journal == "wal" else "-journal"])
        site.wait_until_held()
        with tampered(site.peer, "renameat2", "signal=KILL:when=1", site.peer.out / "maps"):
            die()
            site.peer.wait_for_exit()
    restart_alone(site)


def test_a_clean_restart_after_an_undone_switch_keeps_a_download_with_a_signed_log(fleet):
    site = Site(fleet)
    first = undo_a_switch(site, set())
    site.peer.stop()
    first.close()
    restart_alone(site)


def test_an_undone_switch_sets_no_stopper_aside(fleet):
    site = Site(fleet)
    undo_a_switch(site, set()).close()
    site.peer.wait_for("complete", version=2)
    assert not list(site.peer.out.glob("_aside/*/*"))
    assert not site.peer.events("discarded")


READER = """import sqlite3
database = sqlite3.connect("file:notes?mode=ro", uri=True)
print(flush=True)
input()
try:
    print(*(text for (text,) in database.execute("select distinct substr(text, 1, 9) from note")))
except sqlite3.Error:
    print("refused")"""


def hold_a_switch_with_a_reader_and_restart(fleet, journal):
    site, pipes = Site(fleet, journal=journal), {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    old, folder = site.database.stat().st_ino, os.open(site.database.parent, os.O_RDONLY)
    with unfinished_work(site.database) as die:
        site.update(["-wal", "-shm"] if journal == "wal" else ["-journal"])
        site.wait_until_held()
        with tampered(site.peer, "renameat2", "delay_exit=3s:when=1", site.peer.out / "maps"):
            die()
            wait_until(lambda: site.database.stat().st_ino != old)
            reader = subprocess.Popen([sys.executable, "-c", READER], cwd=f"/proc/{os.getpid()}/fd/{folder}", **pipes)
            assert reader.stdout.readline()
            site.peer.wait_for_log("open without its log")
    os.close(folder)
    site.peer.stop()
    site.start().wait_for_log("open without its log")
    return site, reader


@pytest.mark.parametrize("journal", ["wal", "delete"])
def test_a_reader_in_the_old_tree_is_not_given_a_signed_log_after_a_restart(fleet, journal):
    _, reader = hold_a_switch_with_a_reader_and_restart(fleet, journal)
    texts = reader.communicate("\n")[0].split()
    assert texts in (["committed"], ["refused"]), f"it reads {texts}"


@known_bug("a withdrawal removes the staged tree, with the stopper that a waiting reader needs")
def test_nor_does_it_read_half_of_a_transaction_if_the_bundle_is_then_withdrawn(fleet):
    site, reader = hold_a_switch_with_a_reader_and_restart(fleet, "delete")
    [stopper] = site.peer.out.glob(".kestrel/maps@*/notes-journal")
    withdraw(site.source)
    wait_until(lambda: not stopper.parent.exists(), "the staged tree to go")
    texts = reader.communicate("\n")[0].split()
    expect(texts in (["committed"], ["refused"]), f"it reads {texts}")
