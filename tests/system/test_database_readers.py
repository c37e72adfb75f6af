"""A connection that only reads sees one version of a database, and holds an update only until it has its log."""

import sqlite3
import subprocess
import sys
from contextlib import closing, contextmanager, nullcontext, suppress

import pytest
from databases import Stayer, program, tampered, unfinished_work
from harness import wait_until
from test_open_databases import HELD, Site
from test_two_programs import waits_at_a_lease

WITHOUT_LOG = "open without its log"


def reader_of(path):
    return closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True))


def version_in(reader):
    return reader.execute("pragma user_version").fetchone()[0]


def assert_it_keeps_the_first_version(site, reader):
    site.peer.wait_for("complete", version=2)
    site.peer.stop()
    with program(site.database) as commit:
        commit("new")
        assert version_in(reader) == 1
        assert reader.execute("select * from note").fetchall() == []


@pytest.mark.parametrize("lone", [False, True])
@pytest.mark.parametrize("other_reader", [False, True])
def test_an_update_waits_until_a_reader_has_read(fleet, lone, other_reader):
    site = Site(fleet, lone)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with subprocess.Popen(["sqlite3", "-readonly", site.database], **pipes) if other_reader else nullcontext() as other:
        if other:
            other.stdin.write(b"pragma user_version;\n")
            assert other.stdout.readline() == b"1\n"
        with reader_of(site.database) as reader:
            site.update()
            site.wait_until_held(why=WITHOUT_LOG)
            assert version_in(reader) == 1
            assert_it_keeps_the_first_version(site, reader)


def test_a_reader_that_connects_at_the_moment_of_the_switch_sees_one_version(fleet):
    site = Site(fleet)
    with tampered(site.peer, "renameat2", "delay_enter=3s:when=1") as entered:
        site.update()
        entered()
        with reader_of(site.database) as reader:
            site.wait_until_held(why=WITHOUT_LOG)
            assert version_in(reader) == 1
            assert_it_keeps_the_first_version(site, reader)


@pytest.mark.parametrize("lone", [False, True])
@pytest.mark.parametrize("edited", [False, True])
def test_a_reader_that_comes_as_the_peer_switches_and_is_killed_reads_one_version(fleet, lone, edited):
    site = Site(fleet, lone)
    old = site.database.stat().st_ino
    with program(site.database) as commit:
        site.update()
        site.wait_until_held()
        with tampered(site.peer, "renameat2", "delay_enter=4s:delay_exit=100s", site.peer.out / "maps") as entered:
            if edited:  # so that the old file is due to leave for _aside
                commit("old")
            commit.process.stdin.close()
            entered("EXCHANGE")
            reader = sqlite3.connect(f"file:{site.database}?mode=ro", uri=True)
            wait_until(lambda: site.database.stat().st_ino != old, "the exchange")
            site.peer.process.kill()
    site.peer.wait_for_exit()

    def check_beside_a_writer():
        with closing(Stayer(site.database, set())) as writer:
            writer.wait_until_open()
            writer.commit("new" * 3000)  # the file grows, so its first page goes to the log
            with suppress(sqlite3.OperationalError):
                assert version_in(reader) == 1

    with closing(reader):
        check_beside_a_writer()
        site.start().wait_for_log(HELD)
        check_beside_a_writer()
        assert not site.peer.status()[0]["complete"]
    site.peer.wait_for("complete", version=2)
    with program(site.database) as commit:
        commit("late")
    site.update()
    assert site.settled_rows() == {"late"} | ({"old"} if edited else set())


@pytest.mark.parametrize("next_journal", ["delete", "wal"])
def test_a_reader_of_a_rollback_database_holds_no_update(fleet, next_journal):
    site = Site(fleet, journal="delete")
    with reader_of(site.database) as reader:
        assert version_in(reader) == 1
        site.journal = next_journal
        site.update()
        wait_until(lambda: WITHOUT_LOG in site.peer.log() or len(site.peer.events("complete")) > 1)
        assert WITHOUT_LOG not in site.peer.log()


@pytest.mark.parametrize("lone", [False, True])
def test_a_reader_that_connects_just_after_the_exchange_gets_no_error(fleet, lone):
    site = Site(fleet, lone)
    old = site.database.stat().st_ino
    with tampered(site.peer, "renameat2", "delay_exit=3s:when=1"):
        site.update()
        wait_until(lambda: site.database.stat().st_ino != old)
        with reader_of(site.database) as reader:
            assert version_in(reader) == 2


@pytest.mark.parametrize("lone", [False, True])
def test_a_reader_never_sees_half_of_a_transaction_that_was_cut_short(fleet, lone):
    site = Site(fleet, lone, journal="delete")
    half = "c.execute('pragma cache_size=1'); c.executemany('insert into note values(?)', [['x' * 999]] * 999)"
    script = f"import os, sqlite3, sys; c = sqlite3.connect(sys.argv[1]); {half}; os._exit(0)"
    with reader_of(site.database) as reader:
        assert version_in(reader) == 1
        subprocess.run([sys.executable, "-c", script, site.database], check=True)
        site.wait_until_held(why=WITHOUT_LOG)
        with pytest.raises(sqlite3.OperationalError):
            reader.execute("select * from note").fetchall()
    wait_until(lambda: len(site.peer.events("complete")) > 1)
    assert site.database.read_bytes() == site.signed.read_bytes()


@contextmanager
def late_reader(site, let_go):
    """Gives a connection that was made just before the exchange, and holds the peer just after it."""
    old = site.database.stat().st_ino
    with tampered(site.peer, "renameat2", "delay_enter=4s:delay_exit=100s", site.peer.out / "maps") as entered:
        let_go()
        entered("EXCHANGE")
        reader = sqlite3.connect(f"file:{site.database}?mode=ro", uri=True)
        wait_until(lambda: site.database.stat().st_ino != old, "the exchange")
        yield reader


@pytest.mark.parametrize("lone", [False, True])
def test_a_reader_of_the_old_file_never_gets_the_log_of_a_writer_of_the_new_one(fleet, lone):
    site, rows = Site(fleet, lone), set()
    with late_reader(site, site.update) as reader:
        writer = Stayer(site.database, rows)
        wait_until(lambda: waits_at_a_lease(writer.process))
    with closing(writer):
        with closing(reader):
            writer.wait_until_open()
            writer.commit("new" * 3000)  # the file grows, so its first page goes to the log
            with suppress(sqlite3.OperationalError):
                assert version_in(reader) == 1
        wait_until(lambda: writer.commit("late") or "late" in rows)
    site.update()
    assert site.settled_rows() == rows


def assert_it_reads_what_was_committed(reader):
    with suppress(sqlite3.OperationalError):
        assert reader.execute("select distinct substr(text, 1, 9) from note").fetchall() == [("committed",)]


@pytest.mark.parametrize("second_program", [False, True])
@pytest.mark.parametrize("journal", ["wal", "delete"])
def test_a_reader_that_queries_just_after_the_exchange_does_not_do_without_the_old_log(fleet, journal, second_program):
    site = Site(fleet, journal=journal)
    with unfinished_work(site.database) as die:
        site.update()
        site.wait_until_held()
        with late_reader(site, die) as reader:
            assert_it_reads_what_was_committed(reader)
            if second_program:
                writer = Stayer(site.database, set())
                wait_until(lambda: waits_at_a_lease(writer.process))
    with closing(reader):
        if second_program:
            writer.wait_until_open()
            writer.close()
        assert_it_reads_what_was_committed(reader)
    site.update()
    assert site.settled_rows() == {"committed".ljust(999)}
    assert sorted(path.name for path in site.database.parent.iterdir()) == ["notes", "readme"]


@pytest.mark.parametrize("journal", ["wal", "delete"])
@pytest.mark.parametrize("moved", ["maps", "maps/notes"])
def test_a_complete_copy_has_no_stopper_though_the_old_database_is_moved_away_after_a_kill(fleet, journal, moved):
    site = Site(fleet, journal=journal)
    with unfinished_work(site.database) as die:
        site.update()
        site.wait_until_held()
        with tampered(site.peer, "renameat2", "delay_enter=100s", site.database.parent) as entered:
            die()
            entered("EXCHANGE")
            site.peer.process.kill()
    site.peer.wait_for_exit()
    assert any(path.is_symlink() for path in site.peer.out.glob(".kestrel/maps@*/notes-*"))
    for path in site.peer.out.glob(f"{moved}*"):
        path.rename(fleet.folder / path.name)
    site.start().wait_for("complete", version=2)
    assert not any(path.is_symlink() for path in site.database.parent.iterdir())
