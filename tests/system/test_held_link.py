"""The link with which other tests keep a download unfinished."""

from harness import snapshot, write_random
from held_link import HeldLink


def test_a_download_stays_at_its_allowance_until_it_is_released(fleet, tmp_path):
    maps = write_random(tmp_path / "maps", 3_000_000)
    with HeldLink(fleet.source(maps), 1_000_000) as link:
        laptop = fleet.machine().start(peers=[link])
        link.wait_until_held()
        link.wait_for_progress(laptop, lambda event: event["saved_bytes"] > 500_000, phase="no peer has it")
        assert laptop.events("progress")[-1]["saved_bytes"] < 1_000_000
        link.release()
        laptop.wait_for("complete")
    assert snapshot(laptop.out / "maps") == snapshot(maps)


def test_also_once_the_source_has_taken_the_hold_for_a_narrow_path(fleet, tmp_path):
    with HeldLink(fleet.source(write_random(tmp_path / "maps", 3_000_000)), 1_000_000) as link:
        laptop = fleet.machine().start(peers=[link])
        laptop.wait_for("progress", lambda event: event["uptime_s"] > 12 or event["saved_bytes"] > 1_000_000)
        assert laptop.events("progress")[-1]["saved_bytes"] < 1_000_000


def test_news_crosses_a_held_link_and_restarts_find_no_way_round_it(fleet, tmp_path):
    source = fleet.source(write_random(tmp_path / "v1", 1000))
    with HeldLink(source, 1_000_000) as link:
        laptop = fleet.machine().start(peers=[link])
        laptop.wait_for("complete")
        link.hold()
        source.publish(write_random(tmp_path / "v2", 100_000, seed=2))
        laptop.wait_for("progress", version=2)
        laptop.stop()
        source.stop()
        source.start().wait_for("complete")
        link.hold()
        laptop.start(peers=[link])
        link.wait_until_held()
        assert all(event["version"] == 1 for event in laptop.events("complete"))
        link.release()
        laptop.wait_for("complete", version=2)
