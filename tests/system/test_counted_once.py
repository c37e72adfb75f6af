"""A machine counts once, and only for a copy that it still has."""

import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import kestrel
from laptops import cache, laptop_counts, office, start_unfinished  # noqa: F401
from watching import ask, ask_json, join

# ruff: noqa: F811


@pytest.mark.parametrize("chown", [False, True])
def test_a_laptop_that_restarted_often_since_it_was_seen_unfinished_counts(fleet, office, chown):
    laptop = fleet.machine()
    start_unfinished(laptop, office)
    assert not laptop_counts(office, "--expect", "2", code=1)
    laptop.stop()
    if chown:
        subprocess.run(["chown", "-R", str(os.getuid()), laptop.state], check=True)
    for _ in range(7):
        assert laptop.start("--name", "laptop", "--exit-when-complete", peers=[office]).wait_for_exit() == 0
    assert laptop_counts(office, "--expect", "2", code=0)


def test_a_loss_that_was_reported_outlasts_a_restart_of_its_keeper(fleet, office):
    laptop = join(fleet, office, "laptop")
    assert laptop_counts(office, "--expect", "2", "--wait", code=0)
    laptop.stop()
    (laptop.out / "maps").resolve().unlink()
    start_unfinished(laptop, office)
    laptop.stop()
    office.stop()
    beside = kestrel("fleet", *office.start("--name", "office").places[:6], "--expect", "2", code=1)
    assert beside.stdout.startswith("NO-GO: 1 of 2")


def test_clones_of_an_image_that_was_loaded_from_a_stick_count_each(fleet, office, tmp_path):
    image = fleet.machine()
    kestrel("export", tmp_path / "stick", *office.places[:6])
    kestrel("import", tmp_path / "stick", *image.places)
    for name in ("one", "two"):
        clone = fleet.machine()
        shutil.copytree(image.folder, clone.folder, dirs_exist_ok=True)
        clone.start("--name", name, peers=[office]).wait_for("complete")
    assert ask_json(fleet, office, "--expect", "3", "--wait")["known"] == 3


def test_more_watchers_than_the_fleet_serves_wait_for_their_turns(fleet, office):
    join(fleet, office, "laptop").wait_for("complete")
    with ThreadPoolExecutor(20) as pool:
        answers = list(pool.map(lambda _: ask(fleet, office, "--expect", "2").stdout, range(20)))
    assert all(answer.startswith("GO") for answer in answers)
