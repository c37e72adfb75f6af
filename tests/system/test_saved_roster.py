"""Which of a silent laptop's two runs `kestrel fleet` believes, if it knows one only from its saved roster."""

import shutil
import signal
import subprocess

import pytest
from harness import kestrel, write_random
from laptops import HOUR_S, SLOW, cache, laptop_counts, move_the_date, office, start_unfinished  # noqa: F401
from mounted import mounted

# ruff: noqa: F811


@pytest.mark.parametrize("jump_s", [-HOUR_S, 0, HOUR_S])
def test_a_later_run_that_lost_its_copy_prevents_a_go_whatever_the_date(fleet, office, cache, jump_s):
    laptop = fleet.machine().start("--name", "laptop", peers=[office])
    assert laptop_counts(office, "--expect", "2", "--wait", code=0)
    laptop.stop()
    (laptop.out / "maps").resolve().unlink()
    start_unfinished(laptop, office)
    laptop.stop()

    move_the_date(cache, jump_s)
    assert not laptop_counts(office, "--expect", "2", code=1)


def test_a_laptop_that_restarted_finished_and_was_packed_since_the_save_counts(fleet, office):
    laptop = fleet.machine()
    start_unfinished(laptop, office)
    assert not laptop_counts(office, "--expect", "2", code=1)
    laptop.stop()
    assert laptop.start("--name", "laptop", "--exit-when-complete", peers=[office]).wait_for_exit() == 0

    assert laptop_counts(office, "--expect", "2", code=0)


def test_a_run_that_was_heard_to_be_earlier_stays_so_when_the_date_jumps_ahead(fleet, office, cache):
    camp = fleet.machine().start("--name", "camp", peers=[office])
    laptop = fleet.machine().start("--name", "laptop", peers=[office])
    assert laptop_counts(office, "--expect", "3", "--wait", code=0)
    laptop.stop()
    (laptop.out / "maps").resolve().unlink()
    office.process.send_signal(signal.SIGSTOP)  # so it goes on speaking for the first run
    start_unfinished(laptop, camp)
    assert not laptop_counts(camp, "--expect", "3", code=1)
    laptop.stop()
    camp.stop()
    office.process.send_signal(signal.SIGCONT)

    move_the_date(cache, HOUR_S)
    assert not laptop_counts(office, "--expect", "3", code=1)


def test_a_run_at_another_site_that_ended_earlier_does_not_deny_a_saved_copy(fleet, office, tmp_path):
    camp, laptop = fleet.machine(), fleet.machine()
    kestrel("export", tmp_path / "stick", *office.places[:6])
    kestrel("import", tmp_path / "stick", *camp.places)
    start_unfinished(laptop, office)
    laptop.stop()
    office.process.send_signal(signal.SIGSTOP)
    laptop.start("--name", "laptop", peers=[camp.start("--name", "camp")])
    assert laptop_counts(camp, "--expect", "2", "--wait", code=0)
    laptop.stop()
    camp.stop()
    office.process.send_signal(signal.SIGCONT)

    assert laptop_counts(office, "--expect", "3", code=0)


def test_nor_does_it_bring_back_a_copy_that_was_lost_while_another_was_gained(fleet, office, tmp_path):
    camp = fleet.source(write_random(tmp_path / "forms", 1000), "--name", "camp", name="forms")
    laptop = fleet.machine().start("--name", "laptop", peers=[office])
    laptop.wait_for("complete")
    laptop.stop()
    office.process.send_signal(signal.SIGSTOP)
    (laptop.out / "maps").resolve().unlink()
    laptop.start("--name", "laptop", peers=[camp]).wait_for("complete", name="forms")
    assert not laptop_counts(camp, "--bundle", "maps", "--expect", "1", code=1)
    laptop.stop()
    camp.stop()
    office.process.send_signal(signal.SIGCONT)

    assert not laptop_counts(office, "--bundle", "maps", "--expect", "2", code=1)


def test_a_laptop_that_was_restored_from_a_backup_of_the_version_before_does_not_count(fleet, office, tmp_path):
    laptop = fleet.machine().start("--name", "laptop", peers=[office])
    laptop.wait_for("complete")
    laptop.stop()
    subprocess.run(["cp", "-a", laptop.folder, tmp_path / "backup"], check=True)
    laptop.start("--name", "laptop", peers=[office]).wait_for("complete")
    laptop.stop()
    office.publish(write_random(tmp_path / "second", 4_000_000, seed=2))
    laptop.start("--name", "laptop", peers=[office]).wait_for("complete", version=2)
    assert laptop_counts(office, "--expect", "2", "--wait", code=0)
    laptop.stop()

    for folder in (laptop.state, laptop.out):
        shutil.rmtree(folder)
        (tmp_path / "backup" / folder.name).rename(folder)
    office.process.send_signal(signal.SIGSTOP)
    laptop.start("--name", "laptop", *SLOW, peers=[office]).wait_for("complete", version=1)
    office.process.send_signal(signal.SIGCONT)
    laptop.wait_for("progress", lambda event: event["packets_received"] > 50)
    laptop.stop()

    assert not laptop_counts(office, "--expect", "2", code=1)
    assert not laptop_counts(office, "--expect", "2", code=1)  # from the roster that the first answer left


def test_a_laptop_that_was_once_started_on_a_full_disk_counts_when_it_is_off(fleet, office):
    laptop = fleet.machine()
    with mounted("tmpfs", laptop.state):
        start_unfinished(laptop, office)
        laptop.stop()
        subprocess.run(["dd", "if=/dev/zero", f"of={laptop.state}/fill", "bs=1M"], check=False, capture_output=True)
        laptop.start("--name", "laptop", *SLOW, peers=[office]).wait_for_log("connected to the fleet")
        assert not laptop_counts(office, "--expect", "2", code=1)
        laptop.stop()
        (laptop.state / "fill").unlink()
        assert laptop.start("--name", "laptop", "--exit-when-complete", peers=[office]).wait_for_exit() == 0

    assert laptop_counts(office, "--expect", "2", code=0)
