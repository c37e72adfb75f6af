"""A machine counts once, and only for a copy that it still has."""

import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import kestrel
from test_field import on_a_worse_machine
from test_fleet import ask, ask_json, join
from test_saved_roster import HOUR_S, cache, laptop_counts, move_the_date, office, start_unfinished  # noqa: F401

# ruff: noqa: F811


@pytest.mark.parametrize("starts_before", [1, 3])
def test_a_wrong_date_and_a_lost_count_of_starts_do_not_bring_back_a_copy(fleet, office, cache, starts_before):
    laptop = fleet.machine()
    for _ in range(starts_before - 1):
        assert laptop.start("--name", "laptop", "--exit-when-complete", peers=[office]).wait_for_exit() == 0
    laptop.start("--name", "laptop", peers=[office])
    assert laptop_counts(office, "--expect", "2", "--wait", code=0)
    laptop.stop()
    (laptop.state / "starts").unlink()
    (laptop.out / "maps").unlink()
    start_unfinished(laptop, office)
    laptop.stop()
    time.sleep(3)  # with the date set back, the saved card seems new, so the keeper's must be older than that

    move_the_date(cache, -HOUR_S)
    assert not laptop_counts(office, "--expect", "2", code=1)
    office.stop()
    assert not laptop_counts(office.start("--name", "office"), "--expect", "2", code=1)  # from the saved roster alone


def counts_after_a_loss_that_only_a_saved_roster_has(fleet, office, cache, count, **last_whole_run):
    """The laptop's count of starts is lost or restored, and the watcher's date jumps ahead."""
    camp, laptop = join(fleet, office, "camp"), fleet.machine()
    camp.wait_for("complete")
    camp.stop()
    backups, seals, linked = [], [], laptop.folder / "backup"
    for _ in range(7):
        assert laptop.start("--name", "laptop", "--exit-when-complete", peers=[office]).wait_for_exit() == 0
        backups.append((laptop.state / "starts").read_bytes())
        seals.append((laptop.state / "starts-seal").read_bytes())
        if count == "linked" and not linked.exists():
            subprocess.run(["cp", "-al", laptop.state, linked], check=True)
    laptop.start("--name", "laptop", peers=[office], **last_whole_run)
    assert laptop_counts(office, "--expect", "3", "--wait", code=0)  # by now the office keeps this run's card
    shutil.rmtree(cache)
    laptop.stop()
    assert laptop_counts(office, "--expect", "3", code=0)
    shutil.rmtree(cache)
    office.process.send_signal(signal.SIGSTOP)  # so it goes on speaking for that run
    for lost in (laptop.out / "maps", laptop.state / "starts", laptop.state / "contacts", camp.state / "contacts"):
        lost.unlink(missing_ok=True)
    if count != "lost":
        (laptop.state / "starts").write_bytes(backups[-3 if count == "imaged lately" else 0])
    if count == "restored with its seal":
        (laptop.state / "starts-seal").write_bytes(seals[0])
    if count == "linked":
        subprocess.run(["cp", "-alf", linked / "starts", linked / "starts-seal", laptop.state], check=True)
    if count.startswith("imaged"):  # an image of the whole disk puts back the file's time of change too
        (laptop.state / "starts-seal").write_text(f"kestrel seal 1\n{(laptop.state / 'starts').stat().st_ctime_ns}\n")
    start_unfinished(laptop, camp.start("--name", "camp"))
    assert not laptop_counts(camp, "--expect", "9", code=1)
    laptop.stop()
    camp.stop()
    office.process.send_signal(signal.SIGCONT)

    move_the_date(cache, HOUR_S)
    return laptop_counts(office, "--expect", "9", code=1)


@pytest.mark.parametrize("count", ["lost", "restored", "imaged"])
def test_a_saved_loss_outranks_a_keepers_earlier_run_despite_both_faults(fleet, office, cache, count):
    assert not counts_after_a_loss_that_only_a_saved_roster_has(fleet, office, cache, count)


@pytest.mark.parametrize("count", ["restored", "restored with its seal", "linked", "imaged lately"])
def test_a_restored_laptop_is_not_credited_with_a_lost_copy_though_both_dates_are_wrong(fleet, office, cache, count):
    ahead = on_a_worse_machine("SHIM_DATE_AHEAD")
    assert not counts_after_a_loss_that_only_a_saved_roster_has(fleet, office, cache, count, env=ahead)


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
    (laptop.out / "maps").unlink()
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


def with_cards(folder, built_in=(), **addresses):
    """The start of a command line that shows a program these network cards."""
    for name, address in addresses.items():
        (folder / name).mkdir(parents=True)
        (folder / name / "address").write_text(address + "\n")
        if name.startswith("br"):
            (folder / name / "bridge").mkdir()
        if name in built_in:
            (folder / name / "addr_assign_type").write_text("0\n")
            (folder / name / "device").symlink_to("/")
    return ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /sys/class/net && exec "$@"', folder]
