"""A log stays beside its own database through kills, lost records and full disks, and a signed one is just a file."""

import itertools
import os
import shutil
import sqlite3
import subprocess
from contextlib import closing, suppress

import pytest
from databases import COMMITTED, Site, commit_and_die, make_database, program, version_of
from harness import WITHOUT_OVERRIDE, snapshot, wait_until, write_random
from mounted import mounted
from trees import files_under, homes, kept


def versions_with_logs(out):
    return [version_of(log.with_name("maps")) for log in files_under(out) if log.name == "maps-wal"]


def kill_in_the_exchange(site, barrier, side):
    """A program has died with rows in its log, and with half of a transaction."""
    calls = "exchange rename" if side == "before" else "exchange symlink"
    with site.change_held_by_a_writer(site.update) as writer, getattr(barrier, side)(calls, site.name) as stop:
        writer.overwrite_half()
        writer.kill()
        stop.wait()
        site.peer.kill()


@pytest.mark.parametrize("side", ["before", "after"])
@pytest.mark.parametrize(("lone", "journal"), [(True, "wal"), (True, "delete"), (False, "wal"), (False, "delete")])
def test_after_a_kill_in_the_switch_a_program_gets_one_version_with_its_own_log(fleet, barrier, lone, journal, side):
    site = Site(fleet, lone, journal, barrier.under())
    kill_in_the_exchange(site, barrier, side)
    with program(site.database) as writer:
        assert writer.sees() == ((1, {"old", COMMITTED}) if side == "before" else (2, set()))
        writer("new")
        writer.kill()
    site.start()
    assert site.settled_rows() == {"old", COMMITTED, "new"}
    assert [path.name for path in site.peer.out.glob("maps*")] == ["maps"]


@pytest.mark.parametrize("side", ["before", "after"])
@pytest.mark.parametrize("state_lost", [False, True])
@pytest.mark.parametrize("then", ["nothing", "update", "withdrawal", "other output folder", "link moved away"])
def test_the_log_of_a_lone_database_stays_with_it_whatever_follows_that_kill(fleet, barrier, side, state_lost, then):
    site = Site(fleet, lone=True, under=barrier.under())
    kill_in_the_exchange(site, barrier, side)
    if state_lost:
        shutil.rmtree(site.peer.state)
    if then == "other output folder":
        site.peer.out = site.peer.folder / "other"
        site.start().wait_for("complete", version=2)
        site.peer.stop()
        site.peer.out = site.name.parent
    follow = {"update": site.update, "withdrawal": site.withdraw, "link moved away": site.name.unlink}
    follow.get(then, lambda: None)()
    site.start().wait_for("listening")
    wait_until(lambda: "maps-wal" in [path.name for path in kept(site.peer)])
    assert (site.withdrawn_rows() if then == "withdrawal" else site.settled_rows()) == {"old", COMMITTED}
    assert versions_with_logs(site.peer.out) == [1]


@pytest.mark.parametrize("side", ["before", "after"])
@pytest.mark.parametrize("overtaken", [False, True])
def test_a_kill_in_a_withdrawal_parts_no_file_from_its_log_though_one_is_made_anew(fleet, barrier, side, overtaken):
    site = Site(fleet, lone=True, under=barrier.under())
    with program(site.database) as writer, program(site.database, "ro") as reader:
        with getattr(barrier, side)("rename", site.name) as stop:
            writer("old")
            site.withdraw()
            stop.wait()
            writer.kill()
            site.peer.kill()
        commit_and_die(site.database if side == "before" else make_database(site.database, 9), "new")
        assert reader.sees() == (1, {"old", "new"} if side == "before" else {"old"})
    if overtaken:
        site.update()
    site.start()
    assert (site.settled_rows() if overtaken else site.withdrawn_rows(made_anew=side == "after")) == {"old", "new"}


def fill_blocks(folder):
    with (folder / "filler").open("wb", buffering=0) as filler, suppress(OSError):
        while filler.write(bytes(4096)):
            pass


def fill_inodes(folder):
    (folder / "filler").mkdir()
    with suppress(OSError):
        for number in itertools.count():
            (folder / f"filler/{number}").touch()


@pytest.mark.parametrize(("kind", "fill"), [("tmpfs", fill_blocks), ("ext4", fill_inodes)])
def test_a_lone_database_with_a_log_is_withdrawn_from_a_full_drive(fleet, kind, fill):
    peer = fleet.machine()
    with mounted(kind, peer.out):
        site = Site(fleet, lone=True, peer=peer)
        with program(site.database) as writer:
            writer("old")
            fill(peer.out)
            site.withdraw()
            wait_until(lambda: not os.path.lexists(site.name))
            writer.kill()
        subprocess.run(["rm", "-r", peer.out / "filler"], check=True)
        with program(site.database) as late:
            assert late.run("select * from note") is None  # which deletes any log by the name of this empty file
        assert site.withdrawn_rows(made_anew=True) == {"old"}


@pytest.mark.parametrize("withdrawn", [False, True])
@pytest.mark.parametrize("journal", ["wal", "delete", "persist"])
def test_a_log_that_the_peer_may_neither_read_nor_move_holds_nothing_up(fleet, journal, withdrawn):
    site = Site(fleet, True, journal, [*WITHOUT_OVERRIDE, "setpriv", "--bounding-set=-fowner"])
    site.peer.stop()
    with program(site.database) as writer:
        writer.run(f"pragma journal_mode={journal}")
        writer.overwrite_half()
        if journal == "persist":
            writer.run("rollback")
        writer.kill()
    for log in homes(site.peer)[0].glob("maps-*"):
        os.chown(log, 12345, 12345)
        log.chmod(0o660)
    site.withdraw() if withdrawn else site.update()
    site.start()
    assert (site.withdrawn_rows() if withdrawn else site.settled_rows()) == {COMMITTED}


def test_a_lone_databases_log_counts_and_is_kept_although_its_header_has_decayed(fleet):
    site = Site(fleet, lone=True)
    site.peer.stop()
    commit_and_die(site.database, "mine")
    log = site.database.resolve().with_name("maps-wal")
    log.write_bytes(b"\0" + log.read_bytes()[1:])
    assert "maps-wal" in site.peer.verify(code=1).stdout
    site.start()
    wait_until(lambda: log in kept(site.peer))


def test_a_bundle_that_is_named_like_a_journal_is_not_taken_for_one(fleet):
    site = Site(fleet, lone=True, journal="delete")
    diary = write_random(fleet.folder / "diary", 1000)
    site.source.publish(diary, "maps-journal")
    site.peer.wait_for("complete", name="maps-journal")
    for _ in range(2):
        site.update()
        site.peer.wait_for("complete", name="maps", version=site.version)
    site.peer.stop()
    assert snapshot(site.peer.out / "maps-journal") == snapshot(diary)
    assert not kept(site.peer)


@pytest.mark.parametrize("outside", [False, True])
def test_a_commit_to_two_databases_that_was_cut_short_is_undone_in_both(fleet, barrier, tmp_path, outside):
    site = Site(fleet, journal="delete")
    site.peer.stop()
    first = site.database.resolve()
    second = make_database(tmp_path / "mine/other" if outside else first.with_name("other"), journal="delete")
    rows = "insert into main.note values('taken'); insert into other.note values('given');"
    with barrier.before("write", second) as stop:
        command = ["sqlite3", site.database, f"attach '{second}' as other; begin; {rows} commit"]
        with subprocess.Popen(command, env=barrier.env()) as transfer:
            stop.wait()
            transfer.kill()
    assert b"taken" in first.read_bytes()
    assert b"given" not in second.read_bytes()
    site.start()
    for _ in range(2):
        site.install()
    wait_until(lambda: not first.with_name("readme").exists())
    for path in (second, first):
        with program(path) as later:
            assert later.sees() == (1, set())


@pytest.mark.parametrize("old_written", [False, True])
@pytest.mark.parametrize("companions", [["-wal", "-shm"], ["-journal"]])
def test_a_kill_before_the_exchange_costs_a_version_with_signed_logs_nothing(fleet, barrier, companions, old_written):
    site = Site(fleet, journal="wal" if "-wal" in companions else "delete", under=barrier.under())
    old = site.database.resolve()
    with barrier.before("rename", site.name) as stop:
        site.update(companions)
        stop.wait()
        site.peer.kill()
    if old_written:
        commit_and_die(site.database, "mine")
    site.source.stop()
    site.start()
    assert site.settled_rows() == ({"mine"} if old_written else set())
    assert not [event for event in site.peer.events("discarded") if event["version"] == 2]
    assert all(old_written and path.parent == old.parent for path in kept(site.peer))


@pytest.mark.parametrize("signed", ["persistent journal", "link"])
def test_a_signed_file_with_the_name_of_a_log_is_installed_and_pruned_like_any_other(fleet, tmp_path, signed):
    def version(number):
        path = make_database(tmp_path / f"v{number}/notes", number, "persist")
        if signed == "link":
            path.with_name("notes-wal").symlink_to(".kestrel-stopper/log")  # as earlier releases placed them
            return path.parent
        with closing(sqlite3.connect(path)) as database:
            database.executescript("pragma journal_mode=persist; insert into note values('signed')")
        assert path.with_name("notes-journal").stat().st_size > 0
        return path.parent

    source, peer = fleet.source(version(1)), fleet.machine()
    peer.start(peers=[source]).wait_for("complete")
    [first] = homes(peer)
    for number in (2, 3):
        source.publish(version(number), "maps")
        peer.wait_for("complete", version=number)
    wait_until(lambda: not first.exists())
    assert snapshot(peer.out / "maps") == snapshot(tmp_path / "v3")
    assert not kept(peer)
