"""A machine counts once, and only for a copy that it still has."""

import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import events_in, kestrel, write_random
from test_field import on_a_worse_machine
from test_fleet import ask, ask_json, by_name, join
from test_saved_roster import HOUR_S, cache, laptop_counts, move_the_date, office, start_unfinished  # noqa: F401

# ruff: noqa: F811


@pytest.mark.parametrize("wiped", [["state"], ["state", "out"]])
def test_a_machine_that_was_wiped_and_renamed_counts_once(fleet, office, wiped):
    laptop = join(fleet, office, "laptop", "--exit-when-complete")
    assert laptop.wait_for_exit() == 0
    for folder in wiped:
        shutil.rmtree(laptop.folder / folder)
    laptop.start("--name", "north", "--site", "camp", peers=[office]).wait_for("complete")
    assert ask_json(fleet, office, "--expect", "3", code=1)["verified"] == 2


def test_a_machine_that_is_set_up_anew_with_its_files_elsewhere_counts_once(fleet, office):
    laptop = join(fleet, office, "laptop", "--exit-when-complete")
    assert laptop.wait_for_exit() == 0
    shutil.rmtree(laptop.state)
    laptop.out = laptop.out.rename(laptop.folder / "elsewhere")
    laptop.start("--name", "north", peers=[office]).wait_for("complete")
    assert ask_json(fleet, office, "--expect", "9", code=1)["verified"] == 2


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


@pytest.mark.usefixtures("lab")
@pytest.mark.parametrize("alike", [{"tun0": ""}, {"sit0": "00:00:00:00"}, {"br0": "00:16:3e:00:00:00"}])
def test_boxes_of_one_image_count_each_though_they_have_a_tunnel_or_bridge(fleet, office, tmp_path, alike):
    box = fleet.machine()
    for name in ("01", "02"):
        cards = with_cards(tmp_path / name, eth0=f"02:00:00:00:00:{name}", **alike)
        box.launch([*cards, *box.command("--name", name, peers=[office])])
        ask(fleet, office, "--expect", "2" if name == "01" else "3", "--wait", "--timeout", "60")
        box.stop()
        for folder in (box.state, box.out):
            shutil.rmtree(folder)
    assert ask_json(fleet, office, "--expect", "3")["verified"] == 3


def after_a_reboot(file):
    """The start of a command line that shows a program another boot of the machine."""
    file.write_text("0b5e55ed-0000-4000-8000-000000000001\n")
    return ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"', file]


def count_after_a_new_set_up(fleet, lab, tmp_path, card, port, rebooted=False):
    """The office, a laptop with card 01 on port 7400, and then one with a new name and folders."""
    network, office = lab.namespace(), fleet.machine()
    office.publish(write_random(tmp_path / "small", 100))
    network.start(office, "--name", "office", listen="127.0.0.1:7500")

    def view():
        return events_in(kestrel("fleet", *office.places[:6], "--json", code=1, under=network.enter).stdout)[-1]

    for name, its_card, its_port in [("old", "01", 7400), ("new", card, port)]:
        laptop = fleet.machine()
        cards = with_cards(tmp_path / name, ["eth0"], eth0=f"02:00:00:00:00:{its_card}")
        command = laptop.command("--name", name, "--no-lan", peers=["127.0.0.1:7500"], listen=f"0.0.0.0:{its_port}")
        boot = after_a_reboot(tmp_path / "boot") if rebooted and name == "new" else []
        laptop.launch([*network.enter, *cards, *boot, *command])
        laptop.wait_for("complete")
        assert by_name(view())[name]["state"] == "verified"
        laptop.stop()
    return view()["verified"]


@pytest.mark.parametrize(("card", "port", "counted"), [("01", 7400, 2), ("02", 7400, 3), ("01", 7401, 3)])
def test_a_machine_with_all_new_folders_is_known_by_its_card_and_port(fleet, lab, cache, tmp_path, card, port, counted):
    assert count_after_a_new_set_up(fleet, lab, tmp_path, card, port) == counted


@pytest.mark.parametrize(("card", "counted"), [("01", 2), ("02", 3)])
def test_a_machine_with_a_fresh_system_is_known_by_its_card_alone(fleet, lab, cache, tmp_path, card, counted):
    assert count_after_a_new_set_up(fleet, lab, tmp_path, card, 7401, rebooted=True) == counted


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
