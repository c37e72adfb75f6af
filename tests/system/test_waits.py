"""What is waiting holds up nothing else: not a repair, not a go, and not another bundle."""

import shutil
import sqlite3
from contextlib import closing

import pytest
from harness import snapshot, wait_until, write_random, write_tree
from small_disk import SmallDisk
from trees import kept
from work import wait_for_kept


def with_database(top, size, seed=1):
    write_random(top / "tiles", size, seed)
    with closing(sqlite3.connect(top / "a.db")) as database:
        database.executescript("create table t(v)")
    return top


@pytest.fixture
def updating(fleet, tmp_path):
    """A laptop that has begun an update which takes minutes, beside another that still has the first version."""
    source = fleet.source(write_tree(tmp_path / "v1"))
    other = fleet.machine().start("--down", "2mbit", peers=[source])
    peer = fleet.machine().start("--down", "2mbit", peers=[source, other])
    for machine in (other, peer):
        machine.wait_for("complete")
    write_random(write_tree(tmp_path / "v2") / "more", 100_000_000, 5)
    source.publish(tmp_path / "v2")
    peer.wait_for("progress", lambda event: event["packets_innovative"], version=2)
    return peer


def wait_for_the_update_to_go_on(peer):
    saved = max(event["saved_bytes"] for event in peer.events("progress") if event["version"] == 2)
    peer.wait_for("progress", lambda event: event["saved_bytes"] > saved + 1_000_000, version=2)


def test_the_installed_version_is_repaired_during_a_slow_update(updating, tmp_path):
    (updating.out / "maps/notes.txt").unlink()
    wait_until((updating.out / "maps/notes.txt").exists)
    assert snapshot(updating.out / "maps") == snapshot(tmp_path / "v1")
    wait_for_the_update_to_go_on(updating)
    assert not [event for event in updating.events("discarded") if event["version"] == 2]


def test_a_wrong_mode_is_put_right_during_a_slow_update(updating, tmp_path):
    (updating.out / "maps/tool").chmod(0o444)
    wait_until(lambda: (updating.out / "maps/tool").stat().st_mode & 0o100)
    wait_for_the_update_to_go_on(updating)
    assert snapshot(updating.out / "maps") == snapshot(tmp_path / "v1")
    assert not [event for event in updating.events("discarded") if event["version"] == 2]


def test_a_log_that_a_program_left_is_kept_during_a_slow_update(fleet, tmp_path):
    source = fleet.source(with_database(tmp_path / "v1", 500_000))
    peer = fleet.machine().start("--down", "2mbit", peers=[source])
    peer.wait_for("complete")
    shutil.copytree(tmp_path / "v1", tmp_path / "v2")
    source.publish(write_random(tmp_path / "v2/more", 100_000_000, 5).parent)
    peer.wait_for("progress", lambda event: event["packets_innovative"], version=2)
    with closing(sqlite3.connect(shutil.copy(tmp_path / "v1/a.db", tmp_path / "own.db"))) as database:
        database.executescript("pragma journal_mode=wal; insert into t values (1)")
        log = (tmp_path / "own.db-wal").read_bytes()
        shutil.copy(tmp_path / "own.db-wal", tmp_path / "left").rename(peer.out / "maps/a.db-wal")
    wait_until(lambda: not (peer.out / "maps/a.db-wal").exists())
    wait_for_the_update_to_go_on(peer)
    assert snapshot(peer.out / "maps") == snapshot(tmp_path / "v1")
    assert wait_for_kept(peer, "a.db-wal").read_bytes() == log


def test_an_update_does_not_wait_for_a_repair_that_a_program_holds_up(updating):
    (updating.out / "maps/notes.txt").chmod(0o644)
    with (updating.out / "maps/notes.txt").open("r+b", buffering=0) as file:
        file.write(b"changed")
        updating.wait_for_log("a program still has it open")
        wait_for_the_update_to_go_on(updating)


def test_a_repair_leaves_a_slow_update_its_room(fleet, tmp_path):
    first = with_database(tmp_path / "v1", 1000)
    with closing(sqlite3.connect(first / "a.db")) as database:
        database.executescript("create table reference as select randomblob(8000000)")
    source, laptop = fleet.source(first), fleet.machine()
    with SmallDisk(laptop.out, "42M") as disk:
        laptop.launch([*disk.enter, *laptop.command("--down", "12mbit", peers=[source])])
        laptop.wait_for("complete")
        shutil.copytree(first, tmp_path / "v2")
        source.publish(write_random(tmp_path / "v2/more", 24_000_000, 5).parent)
        laptop.wait_for("progress", lambda event: event["packets_innovative"], version=2)
        with (disk.folder / "maps/a.db").open("r+b") as file:
            file.write(b"changed")
        laptop.wait_for("complete", version=2)
        assert not [event for event in laptop.events("discarded") if event["version"] == 2]


def test_a_long_search_of_the_old_files_is_not_blamed_on_the_neighbours(fleet, barrier, tmp_path):
    source = fleet.source(write_random(tmp_path / "v1/tiles", 20_000_000).parent)
    laptop = fleet.machine().start(peers=[source], env=barrier.env())
    laptop.wait_for("complete")
    # Until it stages the update, the peer may read that file just to check it.
    staging = barrier.before("open", laptop.out / ".kestrel/_staging.*.2")
    source.publish(write_random(tmp_path / "v2/tiles", 20_000_000, 2).parent)
    staging.wait()

    def phases():
        return [event["phase"] for event in laptop.events("progress") if event["version"] == 2]

    with barrier.before("read", (laptop.out / "maps/tiles").resolve()) as search:
        staging.release()
        search.wait()
        wait_until(lambda: phases().count("checking files") > 10 or "disk error" in phases())  # as after 15 s
    assert "checking files" in phases()
    laptop.wait_for("complete", version=2)
    assert "has the missing parts" not in laptop.log()


def test_a_file_that_is_back_ends_a_repair_that_waits_for_a_database(fleet, tmp_path):
    laptop = fleet.machine().start(peers=[fleet.source(with_database(tmp_path / "v1", 500_000))])
    laptop.wait_for("complete")
    with closing(sqlite3.connect(laptop.out / "maps/a.db")):
        (laptop.out / "maps/tiles").rename(tmp_path / "tiles")
        laptop.wait_for("progress", phase="files in use")
        (tmp_path / "tiles").rename(laptop.out / "maps/tiles")
        wait_until(lambda: len(laptop.events("complete")) > 1)
        laptop.verify()


def test_an_update_that_waits_gives_its_old_tree_up_for_another_bundle(fleet, tmp_path):
    source, laptop = fleet.source(with_database(tmp_path / "v1", 42_000_001)), fleet.machine()
    with SmallDisk(laptop.out, "180M") as disk:
        laptop.launch([*disk.enter, *laptop.command(peers=[source])])
        laptop.wait_for("complete")
        source.publish(with_database(tmp_path / "v2", 42_000_001, seed=2))
        laptop.wait_for("complete", version=2)
        with (disk.folder / "maps/a.db").open("r+b"):
            source.publish(write_random(tmp_path / "v2/note", 10).parent)
            laptop.wait_for("progress", phase="files in use")
            source.publish(write_random(tmp_path / "triage", 110 << 20, seed=3), "triage")
            laptop.wait_for("complete", name="triage")


def test_publishing_what_is_being_fetched_keeps_nothing(fleet, held, tmp_path):
    for seed in range(20):
        write_random(tmp_path / f"maps/{seed}", 300_000, seed)
    office = fleet.machine().start(peers=[held(fleet.source(tmp_path / "maps"), 2_000_000)])
    office.wait_for("progress", lambda event: event["decoded_bytes"])
    office.publish(tmp_path / "maps")
    office.wait_for("complete")
    wait_until(lambda: not list(office.out.glob(".kestrel/maps@*")))
    assert not kept(office)
