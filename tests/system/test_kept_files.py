"""What a user has added stays where it is, and apart from the files in use."""

import math

import pytest
from harness import snapshot, wait_until, write_random
from work import wait_for_kept, wait_until_pruned


@pytest.mark.parametrize("new_name", ["maps/mine", "books/mine"])
def test_a_renamed_folder_is_parted_from_the_installed_files(fleet, held, tmp_path, new_name):
    records = write_random(tmp_path / "tree/ward/records", 50_000)
    records.chmod(0o755)
    source = fleet.source(tmp_path / "tree")
    source.publish(write_random(tmp_path / "books/guide", 100).parent, "books")
    link = held(source, math.inf)
    peer = fleet.machine().start(peers=[link])
    wait_until(lambda: len(peer.events("complete")) == 2)
    peer.stop()
    source.publish(write_random(tmp_path / "tree/large", 4_000_000).parent)
    link.hold(after=500_000)
    peer.start(peers=[link]).wait_for("progress", lambda e: e["saved_bytes"] > 50_000, version=2)
    peer.stop()
    (peer.out / "maps/ward").rename(peer.out / new_name)
    source.publish(write_random(tmp_path / "books/guide", 100, seed=2).parent, "books")
    link.release()
    peer.start(peers=[link]).wait_for("complete", name="maps", version=2)
    mine = wait_for_kept(peer, "mine/records")
    assert mine.read_bytes() == records.read_bytes()
    assert mine.stat().st_mode & 0o100
    assert not mine.samefile(peer.out / "maps/ward/records"), "an edit of either name would change both"
    assert snapshot(peer.out / "maps") == snapshot(tmp_path / "tree")


def test_a_users_own_hard_link_stays_one(fleet, tmp_path):
    source = fleet.source(write_random(tmp_path / "tree/records", 100).parent)
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete")
    (peer.out / "maps/notes").hardlink_to(write_random(tmp_path / "notes", 100))
    source.publish(write_random(tmp_path / "tree/records", 100, seed=2).parent)
    assert wait_for_kept(peer, "notes").samefile(tmp_path / "notes")


def test_what_an_earlier_release_set_aside_is_listed_and_never_touched(fleet, tmp_path):
    source, peer = fleet.source(write_random(tmp_path / "tree/records", 50_000).parent), fleet.machine()
    for number in (1, 2):
        write_random(peer.out / f"_aside/maps-{number}/records", 50_000)  # the signed bytes, and still the user's
    before = snapshot(peer.out / "_aside")
    peer.start(peers=[source]).wait_for("complete")
    for version in (2, 3):
        source.publish(write_random(tmp_path / "tree/records", 50_000, seed=version).parent)
        peer.wait_for("complete", version=version)
    wait_until_pruned(peer, homes_left=2)
    assert snapshot(peer.out / "_aside") == before
    assert (peer.status()[0]["aside"], peer.status()[0]["aside_folders"]) == (str(peer.out / "_aside/maps-2"), 2)
