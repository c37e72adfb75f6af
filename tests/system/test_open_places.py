"""Open bugs about the places that a version is served from. See the README's known issues."""

import time

from harness import expect, known_bug, wait_until, write_random, write_tree
from test_hung_share import with_share

AFTER_ANY_PATIENCE_S = 25  # the peer gives up on a share after 15 s


def comes_true(condition, seconds=AFTER_ANY_PATIENCE_S):
    deadline = time.monotonic() + seconds
    return wait_until(lambda: condition() or time.monotonic() > deadline) and condition()


@known_bug("a seed that is served in place holds up its bundle for as long as its share hangs")
def test_a_matching_seed_that_hangs_while_it_is_checked_is_done_without(fleet, tmp_path):
    share = tmp_path / "share"
    peer = fleet.machine().start("--seed-from", write_tree(share / "maps"), env=with_share(share))
    share.with_suffix(".frail").touch()
    fleet.source(write_tree(tmp_path / "maps"), peers=[peer])
    wait_until(share.with_suffix(".waiting").exists)
    expect(comes_true(lambda: peer.events("complete")), "the bundle is not fetched")


@known_bug("a version cannot be finished once its publisher has edited the files in place")
def test_a_version_that_is_mostly_fetched_is_finished_though_its_folder_is_edited(fleet, tmp_path):
    records = write_random(tmp_path / "maps/records", 4_000_000)
    source = fleet.source(records.parent)
    peer = fleet.machine().start("--down", "2mbit", peers=[source])
    peer.wait_for("progress", lambda event: event["saved_bytes"] > 2_200_000)
    peer.stop()
    write_random(records, 4_000_000, seed=2)
    source.publish(records.parent)
    first = peer.start(peers=[source]).wait_for("complete")
    expect(first["version"] == 1, "what had crossed the link was wasted")
