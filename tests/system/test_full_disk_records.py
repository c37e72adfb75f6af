"""What the peer knows is not forgotten or contradicted because the disk is too full for its records."""

from harness import events_in, kestrel, wait_until, write_random
from small_disk import SmallDisk


def test_progress_keeps_up_with_a_ledger_that_a_full_disk_has_taken_in_part(fleet, held, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "maps", 30_000_000)), fleet.machine()
    link = held(source, 3_000_000)
    with SmallDisk(laptop.state) as disk:
        laptop.launch([*disk.enter, *laptop.command(peers=[link])])
        laptop.wait_for("progress", lambda event: event["decoded_bytes"] > 0)
        disk.fill()
        link.hold(after=25_000_000)
        laptop.wait_for("progress", phase="disk full")

        def agree():
            shown = kestrel("status", "--config", "/dev/null", "--state", laptop.state, "--json", under=disk.enter)
            return events_in(shown.stdout)[0]["saved_bytes"] == laptop.events("progress")[-1]["saved_bytes"]

        wait_until(agree, "progress to say what status does")
        laptop.stop()
