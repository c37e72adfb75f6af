"""What the peer knows is not forgotten or contradicted because the disk is too full for its records."""

import os
import stat

import pytest
from harness import events_in, kestrel, wait_until, write_random
from small_disk import SmallDisk


# The wishes for many files do not fit in the rest of the record's block, so only the running peer has them.
@pytest.mark.parametrize(("files", "killed"), [(1, True), (200, False), (200, True)])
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
        assert modes == (0o700, {0o400})


@pytest.mark.parametrize("killed", ["never", "before the removal", "after it"])
def test_more_is_closed_than_was_wished_only_while_nothing_shows_the_wishes(fleet, tmp_path, killed):
    names = [f"the-notes-on-patient-{number}" for number in range(200)]
    for name in [*names, "public"]:
        write_random(tmp_path / "tree" / name, 0)
    source, laptop = fleet.source(tmp_path / "tree"), fleet.machine()
    laptop.state, laptop.out = tmp_path / "disk/state", tmp_path / "disk/out"
    with SmallDisk(tmp_path / "disk") as disk:
        top, mark = disk.folder / "out/maps", disk.folder / "state/unsaved-access@maps"

        def start():
            laptop.launch([*disk.enter, *laptop.command(peers=[source])])

        def withdraw():
            kestrel("withdraw", "maps", "--key", fleet.key, *source.places[:6])
            wait_until(lambda: not top.exists(), "the removal")

        def modes_of(version):
            laptop.wait_for("withdrawn", version=version - 1)
            source.publish(tmp_path / "tree")
            laptop.wait_for("complete", version=version)
            wait_until(lambda: not mark.exists(), "the record")
            assert {stat.S_IMODE((top / name).stat().st_mode) for name in names} == {0o400}
            return [stat.S_IMODE(path.stat().st_mode) for path in (top, top / "public")]

        start()
        laptop.wait_for("complete")
        laptop.stop()
        disk.fill()
        for name in names:
            (top / name).chmod(0o400)
        if killed == "before the removal":
            mark.touch()  # which is all that such a kill leaves
            disk.free()
        start()
        withdraw()
        if killed == "after it":
            laptop.kill()
        if killed != "before the removal":
            disk.free()
        if killed == "after it":
            start()
        assert modes_of(3) == ([0o700, 0o400] if killed == "after it" else [0o755, 0o444])
        assert laptop.log().count("closed to all other users") == (killed == "after it")
        top.chmod(0o755)
        (top / "public").chmod(0o444)
        withdraw()
        assert modes_of(5) == [0o755, 0o444]
        laptop.stop()


def test_a_group_that_lost_its_access_on_a_full_disk_does_not_get_it_back(fleet, tmp_path):
    patients = write_random(tmp_path / "patients", 0)
    patients.chmod(0o640)
    source, laptop = fleet.source(patients), fleet.machine()
    laptop.state, laptop.out = tmp_path / "disk/state", tmp_path / "disk/out"
    with SmallDisk(tmp_path / "disk") as disk:
        top, record = disk.folder / "out/maps", disk.folder / "state/access/maps.record"
        command = [*disk.enter, *laptop.command(peers=[source])]
        laptop.launch(command)
        laptop.wait_for("complete")
        before = record.read_bytes()
        os.chown(top, -1, 5000)
        wait_until(lambda: record.read_bytes() != before, "the record")
        laptop.stop()
        os.chown(top, -1, os.getegid())
        (disk.folder / "out/.kestrel/access/maps.record").unlink()  # whose removal would make room
        disk.fill()
        kestrel("withdraw", "maps", "--key", fleet.key, *source.places[:6])
        laptop.launch(command)
        wait_until(lambda: not top.exists(), "the removal")
        laptop.kill()
        disk.free()
        laptop.launch(command)
        laptop.wait_for("withdrawn")
        source.publish(patients)
        laptop.wait_for("complete", version=3)
        laptop.stop()
        assert (top.stat().st_gid, stat.S_IMODE(top.stat().st_mode)) == (os.getegid(), 0o440)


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
