"""Open bugs about the places that a version is served from. See the README's known issues."""

from harness import expect, known_bug, write_random


@known_bug("a version cannot be finished once its publisher has edited the files in place, if it has no snapshot")
def test_a_version_that_is_mostly_fetched_is_finished_though_its_folder_is_edited(fleet, tmp_path):
    records = write_random(tmp_path / "maps/records", 4_000_000)
    source = fleet.source(records.parent)
    next(source.state.glob("versions/*/snapshot")).unlink()  # as if there had been no room for it
    peer = fleet.machine().start("--down", "2mbit", peers=[source])
    peer.wait_for("progress", lambda event: event["saved_bytes"] > 2_200_000)
    peer.stop()
    write_random(records, 4_000_000, seed=2)
    source.publish(records.parent)
    first = peer.start(peers=[source]).wait_for("complete")
    expect(first["version"] == 1, "what had crossed the link was wasted")
