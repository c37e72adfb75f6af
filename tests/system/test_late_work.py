"""Work that turns up late is kept too, and `status` lists it."""

import os

from databases import make_database, program
from harness import snapshot, wait_until, write_random
from mounted import BLIND, mounted, run
from test_hidden_writers import update
from trees import homes
from work import WORK, kept_files, wait_for_kept, wait_for_kept_work, wait_until_pruned


def test_a_write_to_a_tree_that_could_not_be_removed_is_listed(fleet, tmp_path):
    records = write_random(tmp_path / "tree/records", 50_000)
    source, peer = fleet.source(records.parent), fleet.machine()
    peer.launch([*BLIND, *peer.command(peers=[source])])
    peer.wait_for("complete")
    os.chown(peer.out / "maps/records", 12345, -1)
    for version in (2, 3):
        update(source, peer, records, version)
    peer.wait_for_log("cannot tell whether a program still has these files open")
    old = homes(peer)[0] / "maps/records"
    old.write_bytes(WORK)
    assert wait_for_kept_work(peer) == [old]


def test_a_log_begun_after_an_update_stays_with_an_encrypted_database_of_any_name(fleet, tmp_path):
    records = write_random(tmp_path / "tree/records", 8192)
    records.write_bytes(bytes(512) + records.read_bytes()[512:])  # a header of its own, so the peer does not know it
    first, source = records.read_bytes(), fleet.source(records.parent)
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete")
    real = (peer.out / "maps/records").resolve()  # which is the name that SQLite goes by
    with real.open("r+b"):
        for version in (2, 3):
            source.publish(write_random(records, 8192, seed=version).parent)
            peer.wait_for("complete", version=version)
        with program(make_database(tmp_path / "plain")) as commit:  # encryption leaves a log's header as it is
            commit("mine")
            log = (tmp_path / "plain-wal").read_bytes()
        real.with_name("records-wal").write_bytes(log)
    assert wait_for_kept(peer, "records-wal").read_bytes() == log
    assert wait_for_kept(peer, "records").read_bytes() == first
    assert os.listdir(peer.out / "maps") == ["records"]


def test_an_unchanged_encrypted_database_gets_no_second_log_by_its_old_name(fleet, tmp_path):
    records = write_random(tmp_path / "tree/records", 8192)
    source, peer = fleet.source(records.parent), fleet.machine()
    peer.start(peers=[source]).wait_for("complete")
    for version in (2, 3):
        source.publish(write_random(records.with_name("news"), 100, seed=version).parent)
        peer.wait_for("complete", version=version)
    wait_until_pruned(peer, homes_left=2)
    assert [(home / "maps/records").stat().st_nlink for home in homes(peer)] == [1, 1]
    assert snapshot(peer.out / "maps") == snapshot(records.parent)


def test_an_unfinished_version_gives_its_room_to_a_small_correction(fleet, held, tmp_path):
    tree = write_random(tmp_path / "tree/tiles", 40_000_000).parent
    source, peer = fleet.source(tree), fleet.machine()
    with mounted("tmpfs", peer.out):
        run("mount", "-o", "remount,size=50m", peer.out)
        peer.start(peers=[link := held(source, 18_000_000)])
        link.wait_for_progress(peer, lambda event: event["decoded_bytes"] > 14_000_000)
        peer.stop()
        link.release()
        write_random(tree / "zones", 100)
        source.publish(tree)
        source.wait_for("complete", version=2)
        peer.start(peers=[source]).wait_for("complete", version=2)
        peer.stop()


def test_work_that_has_been_collected_is_no_longer_listed_and_its_home_goes(fleet, tmp_path):
    records = write_random(tmp_path / "tree/records", 50_000)
    source = fleet.source(records.parent)
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete")
    for version in (2, 3, 4):
        (peer.out / f"maps/day{version}").write_bytes(WORK)
        update(source, peer, records, version)
        wait_for_kept(peer, f"day{version}")
    collected = wait_for_kept(peer, "day2")
    collected.rename(tmp_path / "collected")
    assert [path.name for path in kept_files(peer)] == ["day3", "day4"]
    peer.stop()
    peer.start()
    wait_until(lambda: not collected.parents[1].exists(), "its home to go")
