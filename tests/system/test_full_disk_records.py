"""What the peer knows is not forgotten or contradicted because the disk is too full for its records."""

import stat

import pytest
from harness import events_in, expect, kestrel, known_bug, wait_until, write_random
from small_disk import SmallDisk


# The wishes for many files do not fit in the rest of the record's block, so only the running peer has them.
@pytest.mark.parametrize(
    ("files", "killed"),
    [(1, True), (200, False), pytest.param(200, True, marks=known_bug("wishes with no room end with the peer"))],
)
def test_what_was_closed_on_a_full_disk_stays_closed_after_a_withdrawal(fleet, tmp_path, files, killed):
    names = [f"the-notes-on-patient-{number}" for number in range(files)]
    for name in names:
        write_random(tmp_path / "tree" / name, 0)  # so that their removal makes no room
    source, laptop = fleet.source(tmp_path / "tree"), fleet.machine()
    laptop.state, laptop.out = tmp_path / "disk/state", tmp_path / "disk/out"
    with SmallDisk(tmp_path / "disk") as disk:
        top = disk.folder / "out/maps"
        command = [*disk.enter, *laptop.command(peers=[source])]
        laptop.launch(command)
        laptop.wait_for("complete")
        laptop.stop()
        disk.fill()
        for name in names:
            (top / name).chmod(0o400)
        top.chmod(0o700)
        kestrel("withdraw", "maps", "--key", fleet.key, *source.places[:6])
        laptop.launch(command)
        wait_until(lambda: not top.exists(), "the removal")
        if killed:
            laptop.kill()
        disk.free()
        if killed:
            laptop.launch(command)
        laptop.wait_for("withdrawn")
        source.publish(tmp_path / "tree")
        laptop.wait_for("complete", version=3)
        modes = stat.S_IMODE(top.stat().st_mode), {stat.S_IMODE((top / name).stat().st_mode) for name in names}
        laptop.stop()
        expect(modes == (0o700, {0o400}), modes)


def test_progress_keeps_up_with_a_ledger_that_a_full_disk_has_taken_in_part(fleet, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "maps", 30_000_000)), fleet.machine()
    with SmallDisk(laptop.state) as disk:
        laptop.launch([*disk.enter, *laptop.command("--down", "8Mbit", peers=[source])])
        laptop.wait_for("progress", lambda event: event["decoded_bytes"] > 0)
        disk.fill()
        laptop.wait_for("progress", phase="disk full")

        def agree():
            shown = kestrel("status", "--config", "/dev/null", "--state", laptop.state, "--json", under=disk.enter)
            return events_in(shown.stdout)[0]["saved_bytes"] == laptop.events("progress")[-1]["saved_bytes"]

        wait_until(agree, "progress to say what status does")
        laptop.stop()
