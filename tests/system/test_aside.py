"""What reaches _aside is apart from the files in use, and its copies are bounded."""

import os

import pytest
from harness import snapshot, wait_until, write_random
from mounted import BLIND


@pytest.mark.parametrize("new_name", ["maps/mine", "books/mine"])
def test_a_renamed_folder_is_parted_from_the_installed_files(fleet, tmp_path, new_name):
    records = write_random(tmp_path / "tree/ward/records", 50_000)
    records.chmod(0o755)
    source = fleet.source(tmp_path / "tree")
    source.publish(write_random(tmp_path / "books/guide", 100).parent, "books")
    peer = fleet.machine().start(peers=[source])
    wait_until(lambda: len(peer.events("complete")) == 2)
    peer.stop()
    source.publish(write_random(tmp_path / "tree/large", 4_000_000).parent)
    peer.start("--down", "200kbit", peers=[source]).wait_for("progress", lambda e: e["saved_bytes"] > 50_000, version=2)
    peer.stop()
    (peer.out / "maps/ward").rename(peer.out / new_name)
    source.publish(write_random(tmp_path / "books/guide", 100, seed=2).parent, "books")
    peer.start(peers=[source]).wait_for("complete", name="maps", version=2)
    [kept] = wait_until(lambda: list(peer.out.glob("_aside/*/mine/records")))
    assert kept.read_bytes() == records.read_bytes()
    assert kept.stat().st_mode & 0o100
    assert kept.stat().st_nlink == 1, "an edit of either name would change both"
    assert snapshot(peer.out / "maps") == snapshot(tmp_path / "tree")


def test_a_users_own_hard_link_is_moved_and_not_copied(fleet, tmp_path):
    source = fleet.source(write_random(tmp_path / "tree/records", 100).parent)
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete")
    (peer.out / "maps/notes").hardlink_to(write_random(tmp_path / "notes", 100))
    source.publish(write_random(tmp_path / "tree/records", 100, seed=2).parent)
    [kept] = wait_until(lambda: list(peer.out.glob("_aside/*/notes")))
    assert kept.samefile(tmp_path / "notes")


def test_a_changing_file_gets_ten_copies_whatever_its_dates_and_those_of_earlier_trees(fleet, tmp_path):
    source = fleet.source(write_random(tmp_path / "tree/records", 50_000).parent)
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete")
    peer.stop()
    for number in (1, 2):
        os.utime(write_random(peer.out / f"_aside/maps-{number}/log", 10), (2**32, 2**32))
    os.chown(write_random(peer.out / "maps/log", 100), 12345, -1)
    source.publish(write_random(tmp_path / "tree/records", 50_000, seed=2).parent)
    for copies in range(12):
        for log in [*peer.out.glob("maps/log"), *peer.out.glob(".kestrel/*/log")]:
            os.utime(log, (copies, copies))
        peer.launch([*BLIND, *peer.command(peers=[source])])
        peer.wait_for_log("They move to _aside once this machine has been restarted")
        peer.stop()
    assert len(list(peer.out.glob("_aside/*/log"))) == 2 + 10
