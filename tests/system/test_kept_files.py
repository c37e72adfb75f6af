"""What a user has added stays where it is, and apart from the files in use."""

import math
import shutil

import pytest
from harness import snapshot, wait_until, write_random
from work import WORK, wait_for_kept, wait_until_pruned


@pytest.mark.parametrize("new_name", ["maps/mine", "books/mine"])
def test_a_renamed_folder_keeps_an_edit_and_the_installed_file_does_not(fleet, held, tmp_path, new_name):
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
    peer.start(peers=[link]).wait_for("progress", lambda e: e["packets_innovative"] > 50, version=2)
    wait_until(lambda: (peer.out / "maps/ward/records").stat().st_nlink > 1, "the staged tree to share the file")
    peer.stop()
    (peer.out / "maps/ward").rename(peer.out / new_name)
    source.publish(write_random(tmp_path / "books/guide", 100, seed=2).parent, "books")
    link.release()
    peer.start(peers=[link]).wait_for("complete", name="maps", version=2)
    mine = wait_for_kept(peer, "mine/records")
    assert mine.read_bytes() == records.read_bytes()
    assert mine.stat().st_mode & 0o100
    mine.write_bytes(WORK)  # it may be a hard link of the installed file
    wait_until(lambda: (peer.out / "maps/ward/records").read_bytes() == records.read_bytes(), "the repair")
    assert mine.read_bytes() == WORK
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


def test_a_download_with_no_mark_and_no_commit_is_kept(fleet, tmp_path):
    """Nothing tells it from a tree that an earlier release has shown."""
    source, peer = fleet.source(write_random(tmp_path / "v1/records", 100_000).parent), fleet.machine()
    [version] = (source.state / "versions").iterdir()
    staged = peer.out / f".kestrel/maps@{version.name[:16]}"
    staged.mkdir(parents=True)
    (staged / "records").write_bytes(bytes(100_000))
    peer.start(peers=[source]).wait_for("complete")
    assert wait_for_kept(peer, "records").read_bytes() == bytes(100_000)
    assert snapshot(peer.out / "maps") == snapshot(tmp_path / "v1")


def test_an_update_of_a_copy_without_dates_keeps_no_signed_file(fleet, held, tmp_path):
    source = fleet.source(write_random(tmp_path / "v1/records", 300_000, 1).parent)
    link = held(source, math.inf)
    laptop = fleet.machine().start(peers=[link])
    laptop.wait_for("complete")
    laptop.stop()
    source.publish(write_random(tmp_path / "v2/records", 300_000, 2).parent)
    # It must know of the update before it starts in the copy, or it might first install version 1 there afresh.
    link.hold(after=100_000)
    laptop.start(peers=[link]).wait_for("progress", lambda it: it["saved_bytes"] > 0, version=2)
    laptop.stop()
    laptop.out = shutil.copytree(laptop.out, laptop.folder / "copy", symlinks=True, copy_function=shutil.copy)
    link.release()
    laptop.start(peers=[link]).wait_for("complete", version=2)
    source.publish(write_random(tmp_path / "v3/records", 300_000, 3).parent)
    laptop.wait_for("complete", version=3)
    wait_until_pruned(laptop, homes_left=2)
