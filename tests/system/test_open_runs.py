"""Open bugs in the order of a silent laptop's runs."""

import os
import shutil
import subprocess
import time

import pytest
from harness import KESTREL, expect, known_bug, wait_until, write_random
from mounted import mounted, run
from test_counted_once import with_cards
from test_fleet import ask_json, join
from test_fresh_go import modified
from test_saved_roster import cache, laptop_counts, start_unfinished  # noqa: F401

# ruff: noqa: F811

EXIT = "--exit-when-complete"


@pytest.fixture
def office(fleet, tmp_path):
    return fleet.source(write_random(tmp_path / "v1", 4_000_000), "--name", "office")


def gives_a_go(office, expected):
    command = [KESTREL, "fleet", *office.places[:6], "--expect", expected, "--wait", "--timeout", "30s"]
    return subprocess.run(list(map(str, command)), capture_output=True, check=False).returncode == 0


def start_under(prefix, machine, *contacts):
    machine.launch([*prefix, *machine.command("--name", "laptop", peers=contacts)])
    machine.wait_for("complete")
    return machine


@pytest.mark.usefixtures("lab")
@known_bug("a laptop whose folders were moved may not count when off")
def test_a_laptop_that_finished_on_a_larger_disk_counts(fleet, office, cache, tmp_path):
    laptop, larger = fleet.machine(), tmp_path / "larger"
    start_unfinished(laptop, office)
    assert not laptop_counts(office, "--expect", "2", code=1)
    laptop.stop()
    with mounted("tmpfs", larger):
        run("mv", laptop.state, laptop.out, larger)
        laptop.state, laptop.out = larger / "state", larger / "out"
        assert laptop.start("--name", "laptop", EXIT, peers=[office]).wait_for_exit() == 0
    expect(gives_a_go(office, 2), "its saved status puts its copy in doubt")


@pytest.mark.usefixtures("lab")
@known_bug("a laptop whose card has a new address may not count when off")
def test_a_laptop_counts_though_its_card_has_a_new_address(fleet, office, tmp_path):
    colleague = join(fleet, office, "colleague")
    colleague.wait_for("complete")
    laptop = start_under(with_cards(tmp_path / "a", wlan0="02:00:00:00:00:01"), fleet.machine(), office, colleague)
    time.sleep(3)
    laptop.stop()
    colleague.stop()  # with the laptop's card, which it hands on when it is back
    office.publish(write_random(tmp_path / "v2", 4_000_000, seed=2))
    start_under(with_cards(tmp_path / "b", wlan0="02:00:00:00:00:02"), laptop, office)
    laptop.wait_for("complete", version=2)
    laptop.stop()
    colleague.start("--name", "colleague", peers=[office]).wait_for("complete", version=2)
    time.sleep(5)
    expect(gives_a_go(office, 3), "its run before puts its copy in doubt")


@pytest.mark.usefixtures("lab")
@known_bug("a live image with the same network card speaks for its laptop")
def test_an_image_of_a_running_laptop_does_not_speak_for_it(fleet, office, tmp_path):
    colleague, laptop, spare = join(fleet, office, "colleague"), fleet.machine(), fleet.machine()
    disk = tmp_path / "disk"
    laptop.state, laptop.out = spare.state, spare.out = disk / "state", disk / "out"
    with mounted("ext4", disk) as beneath:
        start_under(with_cards(tmp_path / "a", ["eth0"], eth0="02:00:00:00:00:01"), laptop, office, colleague)
        time.sleep(2)
        run("sync", "-f", disk)
        run("cp", beneath / "image", tmp_path / "image")
        script = 'umount -l "$1" && mount -o loop "$0" "$1" && shift && exec "$@"'
        booted = ["unshare", "--mount", "sh", "-c", script, tmp_path / "image", disk]
        cards = with_cards(tmp_path / "b", ["eth0"], eth0="02:00:00:00:00:01")
        start_under([*booted, *cards], spare, office, colleague)
        ask_json(fleet, office, "--expect", "3", "--wait")
        spare.stop()
        colleague.stop()  # with the spare's card
        with modified(laptop):
            wait_until(lambda: not laptop_counts(office, "--expect", "9", code=1))
            laptop.stop()
        colleague.start("--name", "colleague", peers=[office]).wait_for("complete")
        expect(not gives_a_go(office, 3), "the image's status hides the modified copy")


def clones(fleet, office):
    laptop, spare = join(fleet, office, "laptop", EXIT), fleet.machine()
    assert laptop.wait_for_exit() == 0
    run("cp", "-a", laptop.state, laptop.out, spare.folder)
    for each in (laptop, spare):
        each.start("--name", "laptop", peers=[office]).wait_for("complete")
    return laptop, spare


@known_bug("of clones that go off together, the last speaks for both")
def test_clones_that_go_off_together_count_only_if_both_are_ready(fleet, office):
    laptop, spare = clones(fleet, office)
    with modified(laptop):
        wait_until(lambda: not laptop_counts(office, "--expect", "9", code=1))
        for each in (laptop, spare):
            each.stop()
            time.sleep(2)
    shutil.rmtree(os.environ["XDG_CACHE_HOME"])
    time.sleep(21)
    expect(not gives_a_go(office, 2), "the modified copy is forgotten")
