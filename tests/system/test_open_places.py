"""Open bugs about the places that a version is served from. See the README's known issues."""

import time

from harness import expect, known_bug, wait_until, write_random
from test_hung_share import with_share

AFTER_ANY_PATIENCE_S = 25  # the peer gives up on a share after 15 s


def comes_true(condition, seconds=AFTER_ANY_PATIENCE_S):
    deadline = time.monotonic() + seconds
    return wait_until(lambda: condition() or time.monotonic() > deadline) and condition()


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


@known_bug("a peer that has no record of its output folder's drive does not start while that folder hangs")
def test_a_first_start_joins_the_fleet_though_its_output_folder_does_not_answer(fleet, tmp_path):
    share, laptop = tmp_path / "share", fleet.machine()
    laptop.out = share / "out"
    laptop.out.mkdir(parents=True)
    for sign in (".cold", ".away"):
        share.with_suffix(sign).touch()
    laptop.launch(laptop.command(), env=with_share(share))
    laptop.wait_for_log("does not answer")
    started = comes_true(lambda: laptop.events("listening"))
    share.with_suffix(".away").unlink()
    laptop.wait_for("listening")
    expect(started, "it starts only once the folder answers")
