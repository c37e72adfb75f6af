"""Several downloads on one disk, which another program fills."""

import shutil
import signal
import subprocess

import pytest
from harness import kestrel, wait_until, write_random
from mounted import mounted, run
from small_disk import SmallDisk


@pytest.fixture
def source(fleet, tmp_path, request):
    machine = fleet.machine()
    for name, size in {"maps": 20_000_000, "books": getattr(request, "param", 14_000_000)}.items():
        machine.publish(write_random(tmp_path / name / "data", size, name).parent, name)
    return machine.start()


@pytest.fixture
def link(held, source):
    return held(source)


def begin_both(laptop, command, link, total=2_000_000):
    """Lets a little through at a time, until both have saved some, and more than `total` bytes together."""

    def saved():
        return [bundle["saved_bytes"] for bundle in laptop.status()]

    laptop.launch(command)
    laptop.wait_for("listening")
    wait_until(lambda: len(saved()) == 2)
    while not all(before := saved()) or sum(before) <= total:
        link.hold(after=800_000)
        link.wait_until_held()
        wait_until(lambda: sum(saved()) > sum(before) + 300_000)


@pytest.mark.parametrize("source", [14_000_000, 20_000_000], indirect=True)
@pytest.mark.parametrize("stopped", [False, True])
def test_one_of_two_bundles_finishes_when_the_room_for_both_is_taken(fleet, source, link, stopped):
    laptop = fleet.machine()
    with SmallDisk(laptop.out, "60M") as disk:
        command = [*disk.enter, *laptop.command(peers=[link])]
        begin_both(laptop, command, link)
        laptop.stop() if stopped else laptop.process.send_signal(signal.SIGSTOP)
        assert not laptop.events("complete")
        disk.fill()
        assert shutil.disk_usage(disk.folder).free == 0
        link.release()
        laptop.launch(command) if stopped else laptop.process.send_signal(signal.SIGCONT)
        laptop.wait_for("complete")
        disk.free()
        wait_until(lambda: len(laptop.events("complete")) == 2)
        assert not (disk.folder / ".kestrel/room").exists()
        assert not any(event["bytes"] for event in laptop.events("discarded"))


def test_a_fast_large_download_leaves_a_small_one_the_room_that_was_kept_for_it(fleet, held, tmp_path):
    source, laptop = fleet.machine(), fleet.machine()
    for name, size in {"maps": 100_000_000, "books": 40_000_000}.items():
        source.publish(write_random(tmp_path / name / "data", size, name).parent, name)
    link = held(source.start())
    with SmallDisk(laptop.out, "200M") as disk:
        begin_both(laptop, [*disk.enter, *laptop.command(peers=[link])], link)
        laptop.process.send_signal(signal.SIGSTOP)
        disk.fill()
        link.release()
        laptop.process.send_signal(signal.SIGCONT)
        assert laptop.wait_for("complete")["name"] == "books"
        disk.free()
        wait_until(lambda: len(laptop.events("complete")) == 2)


def test_two_bundles_that_just_fit_are_never_short_of_room(fleet, source, link):
    laptop = fleet.machine()
    with SmallDisk(laptop.out, "33M") as disk:
        begin_both(laptop, [*disk.enter, *laptop.command(peers=[link])], link)
        link.release()
        wait_until(lambda: len(laptop.events("complete")) == 2)
        assert "full" not in laptop.log()


def test_room_that_was_taken_is_found_again_on_a_drive_that_comes_late(fleet, source, link, tmp_path):
    laptop, point, parked = fleet.machine(), tmp_path / "drive", tmp_path / "parked"
    laptop.out = point / "out"
    parked.mkdir()
    with mounted("ext4", point):
        write_random(point / "film", 8_000_000)
        begin_both(laptop, laptop.command(peers=[link]), link)
        laptop.stop()
        link.release()
        assert (laptop.out / ".kestrel/room").exists()
        run("mount", "--bind", point, parked)
        run("umount", point)
        try:
            laptop.start(peers=[link])
            laptop.wait_for_log("is not mounted")
        finally:
            run("mount", "--bind", parked, point)
            run("umount", "--lazy", parked)
        wait_until(lambda: len(laptop.events("complete")) == 2)
        laptop.stop()
        assert not (laptop.out / ".kestrel/room").exists()


@pytest.mark.parametrize("reason", ["private", "letter case", "accented letter case"])
def test_a_bundle_that_the_disk_refuses_keeps_no_room(fleet, tmp_path, reason):
    data = write_random(tmp_path / "records" / ("été" if "accented" in reason else "data"), 45_000_000)
    data.chmod(0o640) if reason == "private" else write_random(data.with_name(data.name.upper()), 10)
    source, laptop = fleet.source(tmp_path / "records", name="records"), fleet.machine()
    with mounted("exfat", laptop.out):
        laptop.start(peers=[source]).wait_for_log(reason.removeprefix("accented "))
        source.publish(write_random(tmp_path / "triage/data", 45_000_000, seed=2).parent, "triage")
        laptop.wait_for("complete", name="triage")
        laptop.stop()


def test_room_that_was_taken_is_given_back_when_both_are_withdrawn(fleet, source, link):
    laptop = fleet.machine()
    begin_both(laptop, laptop.command(peers=[link]), link)
    wait_until((laptop.out / ".kestrel/room").exists)
    for name in ("maps", "books"):
        kestrel("withdraw", name, "--key", fleet.key, *source.places[:6])
    wait_until(lambda: len(laptop.events("withdrawn")) == 2)
    wait_until(lambda: not (laptop.out / ".kestrel/room").exists())


@pytest.mark.parametrize("kind", ["exfat", "ntfs"])
def test_one_of_two_bundles_finishes_with_no_blocks_ahead_when_the_room_for_both_is_taken(fleet, held, tmp_path, kind):
    source, laptop = fleet.machine(), fleet.machine()
    for name in ("maps", "books"):
        for number in range(30):
            write_random(tmp_path / name / str(number), 200_000, f"{name} {number}")
        source.publish(tmp_path / name, name)
    link = held(source.start())
    with mounted(kind, laptop.out):
        begin_both(laptop, laptop.command(peers=[link]), link, total=4_000_000)
        laptop.stop()
        link.release()
        assert not laptop.events("complete")
        subprocess.run(["sh", "-c", 'cat /dev/zero > "$0"', laptop.out / "film"], capture_output=True, check=False)
        laptop.start(peers=[link])
        laptop.wait_for("complete")
        (laptop.out / "film").unlink()
        wait_until(lambda: len(laptop.events("complete")) == 2)
        laptop.stop()
        assert not (laptop.out / ".kestrel/room").exists()
