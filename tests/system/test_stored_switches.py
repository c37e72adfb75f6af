"""What an earlier release left when it was killed in a switch is carried on, with no fetch and no row lost."""

import itertools
import os
import re
import tarfile
from pathlib import Path

import pytest
from databases import commit_and_die, program, rows_under, version_of
from harness import snapshot, wait_until
from stored_state import STATES, fleet_in
from stored_switches import HOMES, write_version
from trees import files_under, kept

LATEST = "0.2.0+38c7834"


def stored_machines():
    for archive in sorted(STATES.glob("*-switches.tar.gz")):
        with tarfile.open(archive) as stored:
            names = {Path(name).parts[0] for name in stored.getnames()}
        yield from ((archive.name.removesuffix("-switches.tar.gz"), name) for name in sorted(names))


@pytest.fixture
def fleet(name):
    with fleet_in(HOMES / name) as made:
        yield made


def restored(fleet, release):
    peer = fleet.machine("peer")
    with tarfile.open(STATES / f"{release}-switches.tar.gz") as stored:
        stored.extractall(HOMES, [member for member in stored if member.name.startswith(fleet.folder.name + "/")])
    return peer


def finish(peer):
    """It has no contact, and so fetches nothing."""
    peer.start()
    if "withdrawal" in peer.fleet.folder.name:
        wait_until(lambda: not list(peer.out.glob("maps*")), "the name to go")
        wait_until(lambda: "Delete them" in str(peer.status()))
        return
    version = 2 if "repair" in peer.fleet.folder.name else 3
    peer.wait_for("complete", version=version)
    signed = peer.fleet.folder / f"signed/{version}" / ("notes" if "lone" in peer.fleet.folder.name else "")
    assert snapshot(peer.out / "maps") == snapshot(signed)


def has_no_stoppers(peer):
    try:
        return not [it for it in peer.out.glob("_versions/**/*") if it.is_symlink() or "stopper" in it.name]
    except FileNotFoundError:  # the peer has cleared an old version under this walk, which then proves nothing
        return False


def check_what_is_left(peer, rows=("mine",)):
    wait_until(lambda: not list(peer.out.glob(".kestrel/maps@*")) + list(peer.out.glob("maps-*")))
    wait_until(lambda: has_no_stoppers(peer))
    peer.stop()
    assert rows_under(peer.out) == set(rows)


@pytest.mark.parametrize(("release", "name"), stored_machines())
def test_a_switch_is_finished_and_later_versions_leave_only_the_users_database(fleet, release, name):
    peer = restored(fleet, release)
    finish(peer)
    check_what_is_left(peer)

    source = fleet.machine().start()
    peer.start(peers=[source])
    for version in (4, 5):
        source.publish(write_version(source.folder / "tree", version, "lone" in name), "maps", "--number", version)
        peer.wait_for("complete", version=version)

    def left():
        return {
            path for path in files_under(peer.out) if re.search("/maps/[02]-", str(path)) and "-shm" not in path.name
        }

    wait_until(lambda: left() == {path for path in kept(peer) if "-shm" not in path.name})
    [log] = [path for path in left() if path.name.endswith("-wal")]
    database = log.with_name(log.name.removesuffix("-wal"))
    assert version_of(database) == 2
    # Earlier ones kept no hash of each file's part of a segment, so a changed file casts doubt on its neighbours.
    assert left() == {database, log} or (release < LATEST and "folder" in name)
    check_what_is_left(peer)


@pytest.mark.parametrize("name", ["folder-update-before", "lone-update-after", "lone-fallback-between"])
def test_the_upgrade_may_be_killed_at_each_of_its_renames(fleet, barrier, name):
    peer = restored(fleet, LATEST)
    for kills in itertools.takewhile(lambda _: list(peer.out.glob(".kestrel/maps@*")), itertools.count()):
        assert kills < 100, "it gets no further"
        with barrier.after("rename unlink", peer.out / "*maps*") as stop:
            peer.launch(peer.command(), env=barrier.env())
            stop.wait()
            peer.kill()
    finish(peer)
    check_what_is_left(peer)


@pytest.mark.parametrize("name", ["lone-update-before", "lone-update-after"])
def test_a_log_finds_its_file_though_the_records_are_lost(fleet, name):
    peer, source = restored(fleet, LATEST), fleet.machine()
    peer.state.rename(peer.folder / "lost")
    source.publish(write_version(source.folder / "tree", 4, lone=True), "maps", "--number", 4)
    peer.start(peers=[source.start()]).wait_for("complete", version=4)
    check_what_is_left(peer)
    assert [version_of(log.with_name("maps")) for log in peer.out.glob("_versions/maps/*/maps-wal")] == [2]


@pytest.mark.parametrize("name", ["lone-update-before", "lone-update-after", "folder-update-after"])
def test_a_log_that_was_begun_after_the_kill_stays_with_its_own_file(fleet, name):
    peer = restored(fleet, LATEST)
    database = peer.out / ("maps" if "lone" in name else "maps/notes")
    os.unlink(f"{database}-wal")  # a stopper
    commit_and_die(database, "later")
    finish(peer)
    check_what_is_left(peer, {"mine", "later"})


@pytest.mark.parametrize("name", ["folder-update-after"])
def test_a_stopper_stays_while_a_program_has_the_database_that_it_guards(fleet):
    peer = restored(fleet, LATEST)
    [old] = peer.out.glob(f".kestrel/maps@{'?' * 16}/notes")
    with program(old):
        peer.start().wait_for_log("since an earlier release replaced it")
        assert (peer.out / "maps/notes-wal").is_symlink()
    peer.wait_for("complete", version=3)
    check_what_is_left(peer)
