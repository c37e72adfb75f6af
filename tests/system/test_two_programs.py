"""Two programs that open a database on either side of a switch get different files by one path, and lose no row."""

import os
import re
import sqlite3
import subprocess
from contextlib import closing, contextmanager, nullcontext, suppress
from pathlib import Path

import pytest
from databases import Stayer, kill_children, make_database, program, rows_under, tampered, unfinished_work
from harness import KESTREL, kestrel, snapshot, wait_until
from mounted import WITHOUT_LEASES, mounted
from test_open_databases import HELD, Site, ran_apart


def inode_of(path):
    with suppress(FileNotFoundError):
        return path.stat().st_ino
    return None


@pytest.mark.parametrize(("old_journal", "restart"), [("wal", False), ("wal", True), ("delete", False)])
@pytest.mark.parametrize("early_row", [False, True])
def test_two_programs_that_open_a_database_on_either_side_of_the_switch_lose_no_row(
    fleet, early_row, old_journal, restart
):
    site, rows = Site(fleet, journal=old_journal), set()
    site.journal = "wal"
    old = site.database.stat().st_ino
    with tampered(site.peer, "renameat2", "delay_enter=5s:delay_exit=5s:when=1") as entered:
        site.update()
        entered()
        first = Stayer(site.database, rows)
        wait_until(lambda: site.database.stat().st_ino != old)
        new, second = site.database.stat().st_ino, Stayer(site.database, rows)
        first.wait_until_open()
        if early_row:
            first.commit("early")
        second.wait_until_open()
    assert site.database.stat().st_ino == new, "the second program has another file than its path names"
    if restart:
        site.peer.stop()
        site.start()
    wait_until(lambda: not site.peer.status()[0]["complete"])
    for turn in range(3):
        first.commit(f"first{turn}")
        second.commit(f"second{turn}")
    assert site.version not in [event["version"] for event in site.peer.events("complete")]
    first.close()
    wait_until(lambda: not any(path.is_symlink() for path in site.database.parent.iterdir()))
    second.commit("late")
    second.close()
    assert "late" in rows
    site.update()
    assert site.settled_rows() == rows


@pytest.mark.parametrize("killed", [False, True])
@pytest.mark.parametrize("setting", ["folder", "lone", "signed log", "rollback", "no links"])
def test_the_program_that_has_the_old_file_begins_no_log_beside_the_new_one(fleet, setting, killed):
    peer, rows = fleet.machine(), set()
    with mounted("exfat", peer.out) if setting == "no links" else nullcontext():
        site = Site(fleet, setting == "lone", "delete" if setting == "rollback" else "wal", peer=peer)
        old = site.database.stat().st_ino
        # Without an exchange, the move takes several calls.
        calls, which = ("renameat2,renameat,rename", "") if setting == "no links" else ("renameat2", ":when=1")
        with tampered(peer, calls, f"delay_enter=2s:delay_exit=2s{which}", peer.out / "maps") as entered:
            site.update(["-wal", "-shm"] if setting == "signed log" else [])
            entered("RENAME_EXCHANGE")
            first = Stayer(site.database, rows)
            wait_until(lambda: inode_of(site.database) not in (None, old))
            new, second = inode_of(site.database), Stayer(site.database, rows)
            first.wait_until_open()
        first.commit("early")
        if killed:
            peer.process.kill()
            peer.wait_for_exit()
        second.wait_until_open()
        assert inode_of(site.database) == new, "the second program has another file than its path names"
        for turn in range(3):
            first.commit(f"first{turn}")
            second.commit(f"second{turn}")
        if killed:
            site.start()
        wait_until(lambda: not peer.status()[0]["complete"])
        assert site.version not in [event["version"] for event in peer.events("complete")]
        first.close()
        wait_until(lambda: second.commit("late") or "late" in rows)
        second.close()
        site.update()
        assert site.settled_rows() == rows
        assert site.database.read_bytes() == site.signed.read_bytes()
        assert not list(peer.out.rglob("*.kestrel-stopper"))


def has_log(database):
    return database.with_name(database.name + "-wal").is_file()


def waits_at_a_lease(process):
    return re.search(rf"-> LEASE +BREAKER +WRITE {process.pid} ", Path("/proc/locks").read_text())


def check_both_programs(site, first, rows):
    """`first` has the old file. The peer is running."""
    second = Stayer(site.database, rows)
    second.wait_until_open()
    for turn in range(3):
        first.commit(f"first{turn}")
        second.commit(f"second{turn}")
    assert not any(row.startswith("first") for row in rows), "it has begun a log beside the new file"
    wait_until(lambda: not site.peer.status()[0]["complete"])
    assert site.version not in [event["version"] for event in site.peer.events("complete")]
    first.close()
    wait_until(lambda: second.commit("late") or "late" in rows)
    second.close()
    site.update()
    assert site.settled_rows() == rows
    assert site.database.read_bytes() == site.signed.read_bytes()
    assert not list(site.peer.out.rglob("*.kestrel-stopper"))


@contextmanager
def killed_in_the_exchange(site, rows, companions=(), with_children=False):
    """Gives a program that found the old database just before. The peer has made no further call."""
    old = site.database.stat().st_ino
    with tampered(site.peer, "renameat2", "delay_enter=3s:delay_exit=100s:when=1", site.peer.out / "maps") as entered:
        site.update(companions)
        entered()
        first = Stayer(site.database, rows)
        wait_until(lambda: waits_at_a_lease(first.process))
        wait_until(lambda: site.database.stat().st_ino != old)
        if with_children:
            kill_children(site.peer)
        site.peer.process.kill()
    site.peer.wait_for_exit()
    first.wait_until_open()
    try:
        yield first
    finally:
        first.close()


@pytest.mark.parametrize("setting", ["folder", "lone", "signed log"])
def test_a_kill_in_the_exchange_loses_no_row_with_a_write_ahead_log(fleet, setting):
    site, rows = Site(fleet, setting == "lone"), set()
    with killed_in_the_exchange(site, rows, ["-wal", "-shm"] if setting == "signed log" else []) as first:
        first.commit("mine")
        assert not rows, "it has begun a log beside the new file"
        site.start()
        check_both_programs(site, first, rows)


@pytest.mark.parametrize("setting", ["too few open files", "no leases", "lone", "lone with leftover logs"])
def test_a_database_that_gets_no_lease_is_not_parted_from_its_log(fleet, request, tmp_path, setting):
    if setting != "too few open files" and ran_apart(request, tmp_path):
        return
    for number in range(110):
        make_database(fleet.folder / f"tree/a{number}")
    under = ["prlimit", "--nofile=400"] if setting == "too few open files" else WITHOUT_LEASES
    site, rows = Site(fleet, setting.startswith("lone"), under=under), set()
    os.chown(site.database, 12345, -1)
    if setting == "lone with leftover logs":
        subprocess.run(["sqlite3", "-readonly", site.database, "select * from note"], check=True)
        assert has_log(site.database)
    old = site.database.stat().st_ino
    with tampered(site.peer, "renameat2", "delay_enter=100s:when=1", site.peer.out / "maps") as entered:
        site.update()
        entered()
        first = Stayer(site.database, rows)
        first.wait_until_open()
    with closing(first):
        wait_until(lambda: site.database.stat().st_ino != old and not has_log(site.database))
        wait_until(site.database.with_name(site.database.name + "-wal").is_symlink)
        check_both_programs(site, first, rows)


def test_a_database_with_no_lease_stays_if_a_signed_file_has_the_name_of_its_log(fleet, request, tmp_path):
    if ran_apart(request, tmp_path):
        return
    site = Site(fleet, under=WITHOUT_LEASES)
    os.chown(site.database, 12345, -1)
    site.update(["-wal"])
    site.wait_until_held(why="cannot tell")
    site.database.rename(tmp_path / "mine")
    site.peer.wait_for("complete", version=2)
    assert snapshot(site.peer.out / "maps") == snapshot(site.top)


def test_an_update_names_the_limit_that_keeps_it_from_guarding_databases_with_signed_logs(fleet):
    for number in range(110):
        make_database(fleet.folder / f"tree/a{number}")
    site = Site(fleet, under=["prlimit", "--nofile=400"])
    site.update(["-wal"])
    site.peer.wait_for_log("Raise that limit to 444")
    site.peer.stop()
    site.under = ["prlimit", "--nofile=444"]
    site.start().wait_for("complete", version=2)


def test_a_kill_in_the_exchange_loses_no_row_with_a_rollback_journal(fleet):
    site, rows = Site(fleet, journal="delete"), set()
    with killed_in_the_exchange(site, rows) as first:
        second = Stayer(site.database, rows)
        second.wait_until_open()
        for turn in range(3):
            first.commit(f"first{turn}")
            second.commit(f"second{turn}")
    site.start()
    wait_until(lambda: second.commit("late") or "late" in rows)
    second.close()
    site.update()
    assert site.settled_rows() == rows
    assert site.database.read_bytes() == site.signed.read_bytes()


def test_import_makes_a_program_wait_at_the_last_of_many_databases(fleet, tmp_path):
    for number in range(450):
        make_database(fleet.folder / f"tree/a{number}")
    site, rows, trace = Site(fleet), set(), tmp_path / "trace"
    site.peer.stop()
    site.update()
    site.source.wait_for("complete", version=2)
    kestrel("export", tmp_path / "stick", *site.source.places[:6])
    held = ["strace", "-fo", trace, "--seccomp-bpf", "-e", "renameat2", "-P", site.database.parent]
    held += ["-e", "inject=renameat2:delay_enter=5s:when=1"]
    with subprocess.Popen([*held, KESTREL, "import", tmp_path / "stick", *site.peer.places]):
        wait_until(lambda: trace.exists() and "RENAME_EXCHANGE" in trace.read_text())
        first = Stayer(site.database, rows)
        first.wait_until_open()
    first.commit("mine")
    first.close()
    assert rows_under(site.peer.out) == rows == {"mine"}


@contextmanager
def made_anew_in_a_withdrawal(site, let_go, rows):
    """Gives a program that has found the old file, and holds the peer once another has made an empty one."""
    with tampered(site.peer, "rename", "delay_enter=4s:delay_exit=100s", site.database) as entered:
        let_go()
        entered()
        first = Stayer(site.database, rows)
        wait_until(lambda: waits_at_a_lease(first.process))
        wait_until(lambda: not site.database.exists())
        sqlite3.connect(site.database).close()
        yield first


def withdraw_and_wait(site):
    kestrel("withdraw", "maps", "--key", site.fleet.key, *site.source.places[:6])
    site.peer.wait_for_log(HELD)


@pytest.mark.parametrize("with_log", [False, True])
def test_a_program_that_has_a_withdrawn_file_writes_no_log_beside_one_that_is_made_anew(fleet, with_log):
    site, rows = Site(fleet, lone=True), {"old"}
    with program(site.database) as commit:
        commit("old")
        withdraw_and_wait(site)
        with made_anew_in_a_withdrawal(site, commit.process.stdin.close, rows) as first:
            second = sqlite3.connect(site.database)
            if with_log:
                second.executescript("pragma journal_mode=wal; create table note(text); insert into note values('new')")
                rows.add("new")
    with closing(second), closing(first):
        first.wait_until_open()
        first.commit("mine")
        assert "mine" not in rows
    site.peer.wait_for("withdrawn")
    wait_until(lambda: not list(site.peer.out.glob("maps*")))
    site.peer.stop()
    assert rows_under(site.peer.out) == rows


@pytest.mark.parametrize("early", [False, True])
def test_nor_does_it_do_without_its_journal_once_that_file_is_queried(fleet, early):
    site = Site(fleet, lone=True, journal="delete")

    def query():
        with closing(sqlite3.connect(site.database)) as second, suppress(sqlite3.OperationalError):
            second.execute("select * from sqlite_master")

    with unfinished_work(site.database) as die:
        withdraw_and_wait(site)
        with made_anew_in_a_withdrawal(site, die, set()) as first:
            if early:
                query()
    with closing(first):
        first.wait_until_open()
        query()
        assert site.database.with_name("maps-journal").exists(), "nothing keeps it from the half-written file"
    site.peer.wait_for("withdrawn")
    wait_until(lambda: not list(site.peer.out.glob("maps*")))
    site.peer.stop()
    assert rows_under(site.peer.out) == {"committed".ljust(999)}
