"""A connection goes on with the version that it has opened, and loses no row, whatever happens to OUT/NAME.

The wait is off here, so only the permanent folders see to that. It takes SQLite 3.39.
"""

import sqlite3
import subprocess
from contextlib import ExitStack, closing

import pytest
from databases import COMMITTED, NO_WAIT, Site, make_database, program, rows_under, version_of
from harness import snapshot, wait_until, write_random
from trees import kept, replaced

LAYOUTS = {
    "folder": (False, "wal", "wal", []),
    "lone": (True, "wal", "wal", []),
    "rollback": (False, "delete", "delete", []),
    "lone rollback": (True, "delete", "delete", []),
    "turns to wal": (False, "delete", "wal", []),
    "signed log": (False, "wal", "wal", ["-wal", "-shm"]),
    "signed journal": (False, "delete", "delete", ["-journal"]),
}


@pytest.fixture
def programs():
    """Starts programs that end with the test."""
    with ExitStack() as stack:
        yield lambda *arguments: stack.enter_context(program(*arguments))


def site_for(fleet, barrier, layout):
    """Also gives the files that its update is to bring beside the database."""
    lone, journal, next_journal, companions = LAYOUTS[layout]
    site = Site(fleet, lone, journal, barrier.under(), options=NO_WAIT)
    site.journal = next_journal
    return site, companions


@pytest.mark.parametrize("killed", [False, True])
@pytest.mark.parametrize("layout", LAYOUTS)
def test_programs_on_either_side_of_a_switch_keep_their_versions_and_rows(fleet, barrier, programs, layout, killed):
    site, companions = site_for(fleet, barrier, layout)
    old, rows = site.database.resolve(), {1: set(), 2: set()}
    readers = {1: [programs(site.database, "ro")]}
    assert readers[1][0].sees() == (1, set())
    with barrier.after("exchange", site.name) as after:
        with barrier.before("exchange", site.name) as before:
            site.update(companions)
            before.wait()
            writers = {1: [programs(site.database)]}
            readers[1].append(programs(site.database, "ro"))
        after.wait()
        writers[1].append(programs(old.name, "rw", old.parent))  # it stands in the old folder
        writers[2], readers[2] = [programs(site.database)], [programs(site.database, "ro")]
        if killed:
            site.peer.kill()

    def take_turns(turn):
        for version, own in rows.items():
            for writer in writers[version]:
                own.add(text := f"{turn} {writer.process.pid}".ljust(9000, "."))  # so the first page changes too
                writer(text)
        for version, own in rows.items():
            assert [reader.sees() for reader in readers[version]] == [(version, own)] * len(readers[version])

    take_turns("first")
    writers[1][0].run("pragma wal_checkpoint(truncate)")
    take_turns("folded")
    site.peer.stop()
    site.start().wait_for("listening")
    take_turns("restarted")
    for _ in range(2):
        site.update()
        site.peer.wait_for("complete", version=site.version)
    take_turns("replaced")
    for writer in writers[1] + writers[2]:
        writer.kill()
    wait_until(lambda: old in kept(site.peer))
    assert site.settled_rows() == rows[1] | rows[2]


@pytest.mark.parametrize("withdrawn", [False, True])
@pytest.mark.parametrize("layout", LAYOUTS)
def test_no_reader_sees_half_of_a_transaction_that_was_cut_short(fleet, barrier, programs, layout, withdrawn):
    site, companions = site_for(fleet, barrier, layout)
    old, dying = site.database.resolve(), programs(site.database)
    dying.overwrite_half()
    with barrier.before("exchange rename", site.name) as stop:
        site.withdraw() if withdrawn else site.update(companions)
        stop.wait()
        dying.kill()
        readers, mender = [programs(site.database, "ro")], programs(site.database)
    wait_until(lambda: version_of(site.database) != 1)
    site.peer.stop()
    site.start().wait_for("listening")
    readers.append(programs(old.name, "ro", old.parent))
    other = programs(make_database(site.database, 2, site.journal) if withdrawn else site.database)
    other("new")
    other.run("begin")
    other("uncommitted")

    for reader in readers:
        assert reader.sees() in (None, (1, {COMMITTED})), "only a writer may roll a journal back"
    assert mender.sees() == (1, {COMMITTED})
    mender("mended")
    other.run("commit")
    assert other.sees() == (2, {"new", "uncommitted"})
    site.peer.stop()
    assert rows_under(site.peer.out) == {COMMITTED, "mended", "new", "uncommitted"}


@pytest.mark.parametrize(("versions_between", "mode"), [(0, "ro"), (3, "ro"), (2, "rw")])
@pytest.mark.parametrize("empty", ["signed", "own", "in an own folder", "made in the switch", "never published"])
def test_a_program_with_an_empty_file_deletes_no_log_of_a_later_database(fleet, barrier, empty, versions_between, mode):
    """SQLite deletes any log that it finds by the path of an empty file."""
    site = Site(fleet, under=barrier.under(), options=NO_WAIT)
    relative = "own/visits.db" if "folder" in empty else "visits.db"
    signed, path = site.top / relative, site.name / relative
    if empty == "signed":
        signed.touch()
        site.install()
        signed.unlink()
    with barrier.before("exchange", site.name) as stop:
        if "switch" in empty:
            site.publish()
            stop.wait()
        path.parent.mkdir(exist_ok=True)
        if empty != "signed":
            path.touch()
        early = program(path, mode)
    with early:
        early.run("begin")
        assert early.run("select * from sqlite_master") == []
        for _ in range(versions_between):
            site.install()
        if empty != "never published":
            make_database(signed)
        site.install()
        site.peer.stop()
        early.run("commit")
        with program(path if empty != "never published" else make_database(path)) as writer:
            writer("new")
            assert early.run("select * from sqlite_master") == []
            writer.kill()
    assert rows_under(site.peer.out) == {"new"}


@pytest.mark.parametrize("journal", ["wal", "delete"])
def test_an_unchanged_database_is_another_file_in_each_version(fleet, journal):
    site = Site(fleet, journal=journal)
    date, old = site.database.stat().st_mtime_ns, site.database.resolve()
    site.install()
    site.peer.stop()
    assert site.database.stat().st_mtime_ns == date
    with program(old) as first, program(site.database) as second:
        for writer, text in ((first, "old"), (second, "new")):
            writer.run("pragma journal_mode=wal")
            writer(text)
        assert (first.sees(), second.sees()) == ((1, {"old"}), (1, {"new"}))
    site.start()
    for _ in range(2):
        site.install()
    wait_until(lambda: not old.with_name("readme").exists())
    assert site.settled_rows() == {"old", "new"}


def test_so_is_any_file_that_may_be_a_database_or_its_log(fleet, barrier):
    site = Site(fleet, under=barrier.under())
    write_random(site.top / "encrypted", 8192)
    write_random(site.top / "picture", 8191)
    (site.top / "empty").touch()
    with closing(sqlite3.connect(f"file:{site.signed}?mode=ro", uri=True)) as viewer:
        viewer.execute("select * from note")  # which leaves an empty log and its index
    site.install()
    with barrier.after("symlink", site.name) as stop:
        site.publish()
        stop.wait()
        assert [path.name for path in site.name.iterdir() if path.stat().st_nlink > 1] == ["picture"]


def test_an_encrypted_database_stays_with_its_log_and_so_does_a_note_that_is_named_like_its_index(fleet):
    site = Site(fleet)
    signed = write_random(site.top / "secret", 8192).read_bytes()
    site.install()
    old = (site.name / "secret").resolve()
    site.install()
    log = write_random(old.with_name("secret-wal"), 5000).read_bytes()
    old.with_name("secret-shm").write_text("my notes")
    site.install()
    wait_until(lambda: not old.with_name("readme").exists())
    site.peer.stop()
    (site.name / "secret").write_bytes(b"later work")
    assert [path.read_bytes() for path in sorted(old.parent.glob("secret*"))] == [signed, b"my notes", log]


def test_renaming_the_bundle_does_not_part_an_open_database_from_its_log(fleet):
    site = Site(fleet)
    with program(site.database) as writer:
        site.name.rename(site.peer.out / "mine")
        writer("first")
        site.update()
        site.wait_until_held(site.peer.out / "mine/notes")
        writer("second")
        writer.kill()
    assert site.settled_rows() == {"first", "second"}
    with program(site.peer.out / "mine/notes") as later:
        assert later.sees() == (1, {"first", "second"})


def test_a_database_that_its_user_moves_while_it_is_open_leaves_its_log_behind_but_not_to_the_next_copy(fleet):
    """A limit: SQLite goes on by the old path, with or without a peer."""
    site = Site(fleet)
    old = site.database.resolve()
    with program(site.database) as writer:
        writer("mine")
        moved = site.database.rename(fleet.folder / "moved")
        writer.kill()
    wait_until(lambda: site.database.exists() and old.with_name("notes-wal") in kept(site.peer))
    assert snapshot(site.name) == snapshot(site.top)
    assert replaced(site.peer)[0] == old.parent
    old.with_name("notes-wal").rename(f"{moved}-wal")
    with program(moved) as later:
        assert later.sees() == (1, {"mine"})


@pytest.mark.parametrize("journal", ["wal", "delete"])
def test_other_users_read_a_database_in_wal_mode_only_as_an_immutable_one(fleet, journal):
    """A limit: in that mode a reader must make files beside the database."""
    site = Site(fleet, journal=journal)
    # The folders above are closed to that user, so the bundle is shown to it in a mount namespace of its own.
    script = 'mount --bind "$0" /mnt && exec setpriv --reuid 12345 --regid 12345 --clear-groups sqlite3 "$@"'

    def can_read(option):
        query = [f"file:/mnt/notes?{option}", "select * from note"]
        return (
            subprocess.run(["unshare", "--mount", "sh", "-c", script, site.name, *query], check=False).returncode == 0
        )

    assert can_read("immutable=1")
    assert can_read("mode=ro") == (journal == "delete")
