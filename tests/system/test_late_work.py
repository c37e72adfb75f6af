"""Work that turns up late is set aside too, and `status` names the folder that has it."""

import os
import shutil

import pytest
from databases import make_database, program
from harness import wait_until, write_random
from mounted import BLIND, mounted, run
from test_hidden_writers import WORK, holders, update


def test_a_write_to_a_tree_that_could_not_be_removed_is_set_aside(fleet, tmp_path):
    records = write_random(tmp_path / "tree/records", 50_000)
    source, peer = fleet.source(records.parent), fleet.machine()
    peer.launch([*BLIND, *peer.command(peers=[source])])
    peer.wait_for("complete")
    os.chown(peer.out / "maps/records", 12345, -1)
    for version in (2, 3):
        update(source, peer, records, version)
    peer.wait_for_log("cannot tell whether a program still has these files open")
    [old] = peer.out.glob(".kestrel/*.0.old/records")
    old.write_bytes(WORK)
    wait_until(lambda: holders(peer.out / "_aside"))


def test_a_log_begun_after_an_update_is_paired_with_an_encrypted_database_of_any_name(fleet, tmp_path):
    records = write_random(tmp_path / "tree/records", 8192)
    records.write_bytes(bytes(512) + records.read_bytes()[512:])  # a header of its own, so the gate does not know it
    first, source = records.read_bytes(), fleet.source(records.parent)
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete")
    with (peer.out / "maps/records").open("r+b"):
        source.publish(write_random(records, 8192, seed=2).parent)
        peer.wait_for("complete", version=2)
        with program(make_database(tmp_path / "plain")) as commit:  # encryption leaves a log's header as it is
            commit("mine")
            log = (tmp_path / "plain-wal").read_bytes()
        (peer.out / "maps/records-wal").write_bytes(log)
    [kept] = wait_until(lambda: list(peer.out.glob("_aside/*/records.with-later-log/records")))
    assert (kept.read_bytes(), kept.with_name("records-wal").read_bytes()) == (first, log)


def test_an_unchanged_encrypted_database_gets_no_second_log_by_its_old_name(fleet, tmp_path):
    records = write_random(tmp_path / "tree/records", 8192)
    source, peer = fleet.source(records.parent), fleet.machine()
    peer.start(peers=[source]).wait_for("complete")
    inode = (peer.out / "maps/records").stat().st_ino
    for version in (2, 3):
        source.publish(write_random(records.with_name("news"), 100, seed=version).parent)
        peer.wait_for("complete", version=version)
    wait_until(lambda: len(list(peer.out.glob(".kestrel/*.old"))) == 1)
    [old] = peer.out.glob(".kestrel/*.old")
    assert (old / "records").stat().st_ino == inode
    wait_until((old / "records-shm").is_symlink)
    for name in ("records-wal", "records-journal"):
        with pytest.raises(OSError, match="symbolic links"):
            os.open(old / name, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW)  # as SQLite does
    assert sorted(os.listdir(peer.out / "maps")) == ["news", "records"]
    assert not (peer.out / "_aside").exists()


def test_an_unfinished_version_gives_its_room_to_a_small_correction(fleet, tmp_path):
    tree = write_random(tmp_path / "tree/tiles", 40_000_000).parent
    source, peer = fleet.source(tree), fleet.machine()
    with mounted("tmpfs", peer.out):
        run("mount", "-o", "remount,size=50m", peer.out)
        peer.start("--link-rate", "40mbit", peers=[source])
        wait_until(lambda: any(bundle["decoded_bytes"] > 14_000_000 for bundle in peer.status()))
        peer.stop()
        write_random(tree / "zones", 100)
        source.publish(tree)
        source.wait_for("complete", version=2)
        peer.start(peers=[source]).wait_for("complete", version=2)
        peer.stop()


def test_the_latest_folder_has_the_highest_number_after_an_earlier_one_was_collected(fleet, tmp_path):
    records = write_random(tmp_path / "tree/records", 50_000)
    source = fleet.source(records.parent)
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete")
    for version in (2, 3, 4):
        if version == 4:
            shutil.rmtree(peer.out / "_aside/maps-1")
        (peer.out / f"maps/day{version}").write_bytes(WORK)
        update(source, peer, records, version)
        [kept] = wait_until(lambda day=version: list(peer.out.glob(f"_aside/*/day{day}")))
    assert peer.status()[0]["aside"] == str(kept.parent)
