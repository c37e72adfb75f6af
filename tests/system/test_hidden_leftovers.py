"""Withdrawn files prevent a go though their name has been published again, or their drive is away."""

import re
import shutil
import subprocess
from contextlib import contextmanager

import pytest
from harness import KESTREL, wait_until, write_random
from mounted import mounted, run
from trees import files_under
from work import WORK, wait_for_go, wait_for_kept_work, withdraw


def is_go(source):
    command = [KESTREL, "fleet", *source.places[:6], "--expect", "2"]
    code = subprocess.run(command, capture_output=True, check=False).returncode
    assert code in (0, 1)
    return code == 0


@pytest.mark.parametrize("state", ["kept", "lost"])
def test_an_edited_file_prevents_a_go_after_its_name_is_published_again(fleet, tmp_path, state):
    source, laptop = fleet.source(write_random(tmp_path / "v1/records", 1000).parent), fleet.machine()
    laptop.start(peers=[source]).wait_for("complete")
    laptop.stop()
    (laptop.out / "maps/records").write_bytes(WORK)
    if state == "lost":
        shutil.rmtree(laptop.state / "versions")
    withdraw(source)
    source.publish(write_random(tmp_path / "v3/corrected", 1000, 3).parent)
    source.wait_for("complete", version=3)
    laptop.start(peers=[source]).wait_for("complete", version=3)
    [work] = wait_for_kept_work(laptop)
    assert not is_go(source)
    assert "may be left in" in laptop.log()
    assert "may be left in" in laptop.status()[0]["obstacle"]
    assert str(work) in laptop.verify(code=1).stdout
    work.unlink()
    wait_until(lambda: is_go(source), "the go")
    laptop.verify()
    assert not laptop.status()[0]["obstacle"]


@pytest.mark.parametrize("remedy", ["mount", "give up"])
def test_a_former_output_folder_whose_drive_is_away_is_not_taken_for_empty(fleet, tmp_path, remedy):
    source, laptop = fleet.source(write_random(tmp_path / "v1/records", 1000).parent), fleet.machine()
    drive, former = tmp_path / "drive", laptop.out
    former.mkdir()
    with mounted("tmpfs", drive):
        run("mount", "--bind", drive, former)
        for laptop.out in (former, tmp_path / "new"):
            laptop.start(peers=[source]).wait_for("complete")
            laptop.stop()
        run("umount", former)
        withdraw(source)
        laptop.start(peers=[source])
        [status] = wait_until(
            lambda: [s for s in laptop.status() if s["version"] == 2 and (s["complete"] or s["problem"])]
        )
        assert not status["complete"]
        laptop.verify(code=1)
        if remedy == "mount":
            run("mount", "--bind", drive, former)
            wait_for_go(laptop)
            run("umount", "--lazy", former)
            assert not files_under(drive / "_versions")
        else:
            shutil.rmtree(re.search('gone for good, remove "(.*)"', status["problem"])[1])
        laptop.stop()
        laptop.start().wait_for("withdrawn")


@pytest.mark.parametrize("kind", ["tmpfs", "ext4", "exfat"])
def test_nor_is_it_if_another_drive_is_mounted_there(fleet, tmp_path, kind):
    source, laptop = fleet.source(write_random(tmp_path / "v1/records", 1000).parent), fleet.machine()
    own, other, point = tmp_path / "own", tmp_path / "other", tmp_path / "stick"
    point.mkdir()

    @contextmanager
    def plugged_in(drive):
        run("mount", "--bind", drive, point)
        try:
            yield
        finally:
            laptop.stop()
            run("umount", "--lazy", point)

    with mounted(kind, own), mounted(kind, other):
        with plugged_in(own):
            for laptop.out in (point / "out", tmp_path / "new"):
                laptop.start(peers=[source]).wait_for("complete")
                laptop.stop()
        withdraw(source)
        (other / "out/.kestrel").mkdir(parents=True)
        with plugged_in(other):
            laptop.start(peers=[source])
            wait_until(lambda: laptop.events("withdrawn") or "is not mounted" in laptop.log(), "the withdrawal")
            assert not laptop.events("withdrawn")
        # Where the drive itself can be known, its owner may have deleted the whole folder.
        shutil.rmtree(own / ("out/_versions" if kind == "exfat" else "out"))
        with plugged_in(own):
            laptop.start(peers=[source]).wait_for("withdrawn")


def test_status_names_that_drive_after_the_name_is_published_again(fleet, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "v1/records", 1000).parent), fleet.machine()
    with mounted("tmpfs", tmp_path / "stick"):
        for laptop.out in (tmp_path / "stick/out", tmp_path / "new"):
            laptop.start(peers=[source]).wait_for("complete")
            laptop.stop()
    withdraw(source)
    source.publish(write_random(tmp_path / "v3/corrected", 1000, 3).parent)
    source.wait_for("complete", version=3)
    laptop.start(peers=[source]).wait_for("complete", version=3)
    laptop.wait_for_log("is not mounted")
    assert str(tmp_path / "stick/out") in laptop.status()[0]["obstacle"]


def test_a_half_fetched_version_goes_before_the_next_one_of_its_name_is_whole(fleet, held, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "v1/records", 9_000_000).parent), fleet.machine()
    link = held(source, 6_000_000)
    laptop.start(peers=[link]).wait_for("progress", lambda event: event["decoded_bytes"] > 0)
    laptop.stop()
    assert list(laptop.out.rglob("records"))
    withdraw(source)
    source.publish(write_random(tmp_path / "v3/corrected", 9_000_000, 3).parent)
    source.wait_for("complete", version=3)
    link.hold(after=2_000_000)
    laptop.start(peers=[link]).wait_for("progress", lambda event: event["saved_bytes"] > 0, version=3)
    assert not list(laptop.out.rglob("records"))
