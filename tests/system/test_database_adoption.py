"""A real folder or file at OUT/NAME, as earlier releases left it, becomes a link though programs have it open."""

import os
from contextlib import nullcontext

import pytest
from databases import COMMITTED, NO_WAIT, Program, Site, commit_and_die, make_database, program, rows_under, version_of
from harness import kestrel, snapshot, wait_until, write_random
from mounted import BLIND, mounted
from trees import files_under


def real_site(fleet, **options):
    """Its peer has stopped. The wait for an adopted tree cannot be turned off."""
    site = Site(fleet, options=NO_WAIT, **options)
    site.peer.stop()
    site.make_real()
    if site.name.is_file():  # a start leaves that as it is, and records it as those releases did
        site.start().wait_for("complete")
        site.peer.stop()
    return site


@pytest.mark.parametrize("killed", ["never", "before", "after"])
@pytest.mark.parametrize("journal", ["wal", "delete"])
def test_a_folder_is_adopted_under_open_connections_and_the_next_switch_waits_for_them(fleet, barrier, journal, killed):
    site = real_site(fleet, journal=journal, under=barrier.under())
    with program(site.database) as first, program(site.database, "ro") as reader:
        if killed != "never":
            with getattr(barrier, killed)("exchange", site.name) as stop:
                site.start()
                stop.wait()
                site.peer.kill()
        site.start()
        wait_until(site.name.is_symlink)
        with program(site.database) as second:
            first("first")
            second("second")
        site.update()
        site.wait_until_held()
        first("last")
        first.kill()
        assert reader.sees() == (1, {"first", "second", "last"})
        assert version_of(site.database) == 1
    assert site.settled_rows() == {"first", "second", "last"}


@pytest.mark.parametrize("lone", [False, True])
@pytest.mark.parametrize("early", ["reader that has read nothing", "program with an empty file"])
def test_a_program_that_knows_a_file_by_its_name_alone_holds_the_switch(fleet, tmp_path, lone, early):
    """The first would open the next version's log, and the second delete it."""
    signed = make_database(tmp_path / "tree/notes", 2)
    source, peer = fleet.source(signed if lone else signed.parent), fleet.machine()
    path = peer.out / ("maps" if lone else "maps/notes")
    path.parent.mkdir(parents=True)
    with program(path) if "empty" in early else program(make_database(path), "ro") as connection:
        peer.start(peers=[source])
        wait_until(lambda: peer.events("complete") or "a program has the database" in peer.log())
        if peer.events("complete"):
            assert lone, "only a link to a file gives its programs other logs"
            peer.stop()
            commit_and_die(path, "new" * 3000)
        assert connection.sees() == (None if "empty" in early else (1, set()))
    if peer.process.returncode is None:
        peer.wait_for("complete")
        assert snapshot(path) == snapshot(signed)
    else:
        assert rows_under(peer.out) == {"new" * 3000}


def test_no_other_file_holds_it(fleet, tmp_path):
    make_database(tmp_path / "tree/notes")
    source, peer = fleet.source(write_random(tmp_path / "tree/readme", 512).parent), fleet.machine()
    with write_random(peer.out / "maps/readme", 100).open("a"), write_random(peer.out / "maps/log", 512).open("a"):
        peer.start(peers=[source]).wait_for("complete")


@pytest.mark.parametrize("remedy", ["reboot", "move"])
def test_an_adopted_database_that_gives_no_lease_holds_the_switch_until_a_reboot(fleet, remedy):
    site = real_site(fleet, under=BLIND)
    os.chown(site.database, 12345, -1)
    with program(site.database) as writer:
        site.update()
        site.start()
        site.wait_until_held(why="cannot tell whether a program has")
        writer("mine")
    if remedy == "move":
        site.database.rename(site.peer.out / "mine")
    else:
        site.peer.stop()
        [memo] = site.peer.out.glob(".kestrel/*.drain")
        memo.write_text("an earlier start of the machine")
        site.start()
    assert site.settled_rows() == {"mine"}


@pytest.mark.parametrize("journal", ["wal", "delete"])
@pytest.mark.parametrize("change", ["update", "withdraw"])
@pytest.mark.parametrize("killed", ["never", "before the file", "after the file", "after the log"])
def test_a_real_lone_database_leaves_once_it_is_closed_and_its_log_follows(fleet, barrier, journal, change, killed):
    site, rows = real_site(fleet, lone=True, journal=journal, under=barrier.under()), {"old", COMMITTED}
    log = f"{site.name}-{'wal' if journal == 'wal' else 'journal'}"
    with site.change_held_by_a_writer(lambda: (getattr(site, change)(), site.start())) as writer:
        writer.overwrite_half()
        os.utime(log, (1_700_000_000,) * 2)  # as tar leaves it, and like a date that the peer gives
        side = barrier.before if "before" in killed else barrier.after
        with side("exchange rename", log if "log" in killed else site.name) as stop:
            writer.kill()
            stop.wait()
            if killed != "never":
                site.peer.kill()
    if killed != "never":
        if site.database.exists():
            with program(site.database) as later:
                assert later.sees() in ((1, rows), (2, set()))
                later("new")
                later.kill()
            rows.add("new")
        site.start()
    wait_until(lambda: not list(site.peer.out.glob("maps-*")))
    assert (site.settled_rows() if change == "update" else site.withdrawn_rows()) == rows


@pytest.mark.parametrize("lone", [False, True])
def test_a_program_that_comes_in_the_first_switch_gets_the_file_that_its_path_names(fleet, barrier, lone):
    site = real_site(fleet, lone=lone, under=barrier.under())
    site.options = NO_WAIT if lone else []  # a folder's databases have been seen closed since its adoption
    site.start().wait_for("complete")
    wait_until(lambda: lone or site.name.is_symlink())
    with barrier.before("exchange rename", site.name) as stop:
        site.update()
        stop.wait()
        late = Program(site.database).at_a_lease()
    with late:
        late("mine")
        site.wait_until_held()
        assert version_of(site.database) == 1
        late.kill()
    assert site.settled_rows() == {"mine"}


@pytest.mark.parametrize("drive", [None, "ntfs"])
def test_the_log_of_a_real_lone_database_that_was_removed_is_kept_and_never_read(fleet, barrier, tmp_path, drive):
    peer = fleet.machine()
    with mounted(drive, peer.out) if drive else nullcontext():
        site = (
            Site(fleet, lone=True, peer=peer).run_with_real_tree() if drive else real_site(fleet, lone=True, peer=peer)
        )
        peer.stop()
        commit_and_die(site.database, "old" * 3000)
        log = (peer.out / "maps-wal").read_bytes()
        site.database.unlink()
        site.update()
        kestrel("export", tmp_path / "stick", *site.source.places[:6])
        kestrel("import", tmp_path / "stick", *peer.places)
        with program(site.database) as reader:
            assert reader.sees() == (2, set())
        assert any(path.read_bytes() == log for path in files_under(peer.out))
