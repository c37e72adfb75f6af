"""The log of a bundle of one file cannot move with it, yet is never read with another version nor given to one."""

import sqlite3
from contextlib import ExitStack, closing, contextmanager, suppress

import pytest
from databases import Stayer, program, rows_under, tampered
from harness import wait_until, write_random
from test_database_readers import reader_of, version_in
from test_open_databases import Site


def commit_and_die(database, text):
    with program(database) as commit:
        commit(text)
        commit.process.kill()


@contextmanager
def held_after_the_exchange(site, with_log):
    old = site.database.stat().st_ino
    with program(site.database) as commit:
        commit("old")
        site.update()
        site.wait_until_held()
        with tampered(site.peer, "renameat2", "delay_exit=100s:when=1", site.database):
            commit.process.kill() if with_log else commit.process.stdin.close()
            wait_until(lambda: site.database.stat().st_ino != old)
            yield


@pytest.mark.parametrize("killed", [False, True])
def test_no_connection_gets_the_new_file_with_the_old_log_even_if_it_asks_again(fleet, killed):
    site = Site(fleet, lone=True)
    with ExitStack() as later:
        with held_after_the_exchange(site, with_log=True):
            reader = later.enter_context(reader_of(site.database))
            with suppress(sqlite3.OperationalError):
                assert reader.execute("select * from note").fetchall() == []
            if killed:
                site.peer.process.kill()
        if killed:
            site.peer.wait_for_exit()
            with closing(sqlite3.connect(site.database)) as writer, pytest.raises(sqlite3.Error):
                version_in(writer)
            site.start()
        site.peer.wait_for("complete", version=2)
        site.peer.stop()
        assert site.database.read_bytes() == site.signed.read_bytes()
        assert version_in(reader) == 2
        assert reader.execute("select * from note").fetchall() == []
        with program(site.database) as commit:
            commit("new")
    assert rows_under(site.peer.out) == {"old", "new"}


def kill_between_the_swap_and_the_exchange(site):
    with program(site.database) as commit:
        commit("old")
        site.update()
        site.wait_until_held()
        with tampered(site.peer, "renameat2", "delay_enter=100s:when=1", site.database) as entered:
            commit.process.kill()
            entered()
            site.peer.process.kill()
    site.peer.wait_for_exit()


def is_kept_aside(site, content):
    return any(path.is_file() and path.read_bytes() == content for path in site.peer.out.glob("_aside/*/*"))


def test_a_log_is_not_put_back_over_what_was_written_without_it(fleet):
    site = Site(fleet, lone=True)
    kill_between_the_swap_and_the_exchange(site)
    log = next(site.peer.out.glob(".kestrel/*.kept-wal")).read_bytes()
    (site.peer.out / "maps-wal").unlink()
    with program(site.database) as commit:
        commit("new")
    site.start()
    wait_until(lambda: is_kept_aside(site, log))
    assert site.settled_rows() == {"new"}


@pytest.mark.parametrize("swapped", [False, True])
def test_a_new_file_never_lies_beside_the_log_of_one_that_was_removed(fleet, swapped):
    site = Site(fleet, lone=True)
    if swapped:
        kill_between_the_swap_and_the_exchange(site)
    else:
        site.peer.stop()
        commit_and_die(site.database, "old")
        site.update()
    log = (next(site.peer.out.glob(".kestrel/*.kept-wal")) if swapped else site.peer.out / "maps-wal").read_bytes()
    site.database.unlink()
    site.under = ["strace", "-fDo", "/dev/null", "-e", "trace=rename", "-e", "inject=rename:delay_exit=1s"]
    site.under += ["-P", site.database]
    site.start()
    wait_until(site.database.exists)
    assert not (site.peer.out / "maps-wal").exists()
    site.peer.wait_for("complete", version=2)
    wait_until(lambda: is_kept_aside(site, log))


@pytest.mark.parametrize("overtaken", [False, True])
def test_a_kill_between_the_swap_of_the_log_and_the_exchange_loses_no_row(fleet, overtaken):
    site = Site(fleet, lone=True)
    kill_between_the_swap_and_the_exchange(site)
    with closing(sqlite3.connect(site.database)) as writer, pytest.raises(sqlite3.OperationalError):
        writer.execute("insert into note values('without the log')")
    if overtaken:
        site.update()
    site.start()
    assert site.settled_rows() == {"old"}
    assert site.database.read_bytes() == site.signed.read_bytes()


def test_a_bundle_that_is_named_like_a_journal_is_not_taken_for_one(fleet):
    site = Site(fleet, lone=True, journal="delete")
    site.source.publish(write_random(fleet.folder / "diary", 1000), "maps-journal")
    site.peer.wait_for("complete", name="maps-journal")
    for _ in range(2):
        site.update()
        site.peer.wait_for("complete", name="maps", version=site.version)
    site.peer.stop()
    assert not list(site.peer.out.glob("_aside/*"))


def test_a_log_that_is_begun_after_a_kill_stays_with_the_new_file(fleet):
    site = Site(fleet, lone=True)
    with held_after_the_exchange(site, with_log=False):
        site.peer.process.kill()
    site.peer.wait_for_exit()
    commit_and_die(site.database, "new")
    site.start()
    assert site.settled_rows() == {"old", "new"}


def test_a_program_that_outwaits_the_lease_keeps_its_log(fleet):
    site, rows = Site(fleet, lone=True), set()
    with held_after_the_exchange(site, with_log=False):
        late = Stayer(site.database, rows)
        late.wait_until_open()  # when the system gives the lease up, after 45 s
        late.commit("new")
        late.process.kill()
        late.close()
    assert rows == {"new"}
    assert site.settled_rows() == {"old", "new"}


def test_a_switch_that_is_undone_gives_the_log_back(fleet):
    site = Site(fleet, lone=True)
    site.peer.stop()
    commit_and_die(site.database, "old")
    with program(site.database) as commit, reader_of(site.database) as reader:
        assert reader.execute("select * from note").fetchall() == [("old",)]
        commit("held")
        site.start()
        site.update()
        site.wait_until_held()
        with tampered(site.peer, "renameat2", "error=EIO", site.database) as entered:
            commit.process.kill()
            entered("INJECTED")
            with program(site.database) as later:
                later("later")
            assert reader.execute("select * from note").fetchall() == [("old",), ("held",), ("later",)]
    assert site.settled_rows() == {"old", "held", "later"}
