"""A correction that comes when most of the mistake has arrived."""

from harness import kestrel, snapshot, wait_until, write_random
from held_link import HeldLink
from mounted import mounted, run


def test_a_late_correction_needs_no_room_for_a_second_copy(fleet, tmp_path):
    file = write_random(tmp_path / "maps", 20_000_000)
    source, laptop = fleet.source(file), fleet.machine()

    def limit(rate):
        kestrel("limit", "--down", rate, "--config", "/dev/null", "--state", laptop.state)

    with mounted("tmpfs", laptop.out), HeldLink(source, 16_000_000) as link:
        run("mount", "-o", "remount,size=32m", laptop.out)
        laptop.start("--no-lan", peers=[link]).wait_for("progress", lambda event: event["saved_bytes"] > 12_000_000)
        limit("200kbit")
        link.release()
        with file.open("r+b") as edited:
            edited.write(b"corrected")
        source.publish(file)
        wait_until(lambda: any(bundle.get("version") == 2 for bundle in laptop.status()))
        limit("none")
        wait_until(lambda: laptop.events("complete"))
        assert [event["version"] for event in laptop.events("complete")] == [2]
        assert snapshot(laptop.out / "maps") == snapshot(file)
        laptop.stop()
