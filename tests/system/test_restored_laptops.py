"""A laptop whose state folder was moved, restored or lost counts by what it last said, with no help from any date."""

import shutil
import signal

import pytest
from harness import write_random
from laptops import (  # noqa: F401
    HOUR_S,
    cache,
    copy_disk,
    finish,
    laptop_counts,
    move_the_date,
    office,
    start_unfinished,
)
from mounted import mounted, run
from watching import join

# ruff: noqa: F811


def after_many_starts(fleet, office):
    """A finished laptop that is off, and an image of its disk from six starts ago."""
    laptop, image = fleet.machine(), fleet.machine()
    finish(laptop, office)
    copy_disk(laptop, image)
    for _ in range(6):
        finish(laptop, office)
    return laptop, image


def restore_without_its_copy(laptop, image, count="restored"):
    copy_disk(image, laptop)
    (laptop.out / "maps").resolve().unlink()
    (laptop.state / "contacts").unlink(missing_ok=True)
    if count == "lost":
        (laptop.state / "starts").unlink()


def camp_that_has_never_met_the_laptop(fleet, office):
    camp = join(fleet, office, "camp")
    camp.wait_for("complete")
    camp.stop()
    (camp.state / "contacts").unlink(missing_ok=True)
    return camp


@pytest.mark.parametrize("count", ["lost", "restored"])
def test_a_keeper_shows_a_restored_laptop_its_last_card(fleet, office, cache, count):
    laptop, image = after_many_starts(fleet, office)
    assert laptop_counts(office, "--expect", "2", code=0)
    restore_without_its_copy(laptop, image, count)
    start_unfinished(laptop, office)
    laptop.stop()

    move_the_date(cache, -HOUR_S)
    assert not laptop_counts(office, "--expect", "2", code=1)
    finish(laptop, office)
    assert laptop_counts(office, "--expect", "2", code=0)


@pytest.mark.parametrize("count", ["lost", "restored"])
def test_a_loss_that_the_watcher_heard_outranks_a_higher_card_from_before(fleet, office, cache, count):
    camp = camp_that_has_never_met_the_laptop(fleet, office)
    laptop, image = after_many_starts(fleet, office)
    office.process.send_signal(signal.SIGSTOP)  # so it goes on speaking for the seventh run
    restore_without_its_copy(laptop, image, count)
    start_unfinished(laptop, camp.start("--name", "camp"))
    assert not laptop_counts(camp, "--expect", "9", code=1)
    laptop.stop()
    camp.stop()
    office.process.send_signal(signal.SIGCONT)

    move_the_date(cache, HOUR_S)
    assert not laptop_counts(office, "--expect", "9", code=1)
    finish(laptop, office)
    assert laptop_counts(office, "--expect", "9", code=1)


def test_a_restored_laptop_that_meets_nobody_who_knew_it_passes_for_its_past(fleet, office):
    """A limit: a laptop that was unfinished at its second start, and finished later, leaves the same cards."""
    camp = camp_that_has_never_met_the_laptop(fleet, office)
    laptop, image = after_many_starts(fleet, office)
    office.process.send_signal(signal.SIGSTOP)
    restore_without_its_copy(laptop, image)
    start_unfinished(laptop, camp.start("--name", "camp"))
    laptop.stop()
    office.process.send_signal(signal.SIGCONT)
    assert laptop_counts(camp, "--peer", office.address, "--expect", "3", "--wait", code=0)

    start_unfinished(laptop, office)
    assert not laptop_counts(office, "--expect", "3", code=1)


@pytest.mark.usefixtures("lab")
def test_a_laptop_that_finished_on_a_larger_disk_counts(fleet, office, tmp_path):
    laptop, larger = fleet.machine(), tmp_path / "larger"
    start_unfinished(laptop, office)
    assert not laptop_counts(office, "--expect", "2", code=1)
    laptop.stop()
    with mounted("tmpfs", larger):
        run("mv", laptop.state, laptop.out, larger)
        laptop.state, laptop.out = larger / "state", larger / "out"
        finish(laptop, office)
    assert laptop_counts(office, "--expect", "2", code=0)


def test_a_laptop_counts_though_its_backup_ran_elsewhere_before_an_update(fleet, office, tmp_path):
    colleague, laptop, spare = join(fleet, office, "colleague"), fleet.machine(), fleet.machine()
    colleague.wait_for("complete")
    finish(laptop, office)
    copy_disk(laptop, spare)
    for contact in (colleague, office, office):
        finish(spare, contact)
    colleague.stop()  # with the spare's card, which it hands on when it is back
    office.publish(write_random(tmp_path / "v2", 4_000_000, seed=2))
    laptop.start("--name", "laptop", peers=[office]).wait_for("complete", version=2)
    laptop.stop()
    colleague.start("--name", "colleague", peers=[office]).wait_for("complete", version=2)
    assert laptop_counts(office, "--expect", "3", "--wait", code=0)


def test_a_count_of_starts_of_an_earlier_release_is_carried_on(fleet, office):
    laptop = fleet.machine()
    finish(laptop, office)
    shutil.copy(laptop.state / "starts", laptop.state / "starts-seal")
    (laptop.state / "starts").write_text("kestrel starts 1\n41\n1234567\n89 10 11\n")
    laptop.start().stop()
    first_line, _, rest = (laptop.state / "starts").read_bytes().partition(b"\n")
    assert first_line == b"kestrel starts 2"
    assert rest[32] in (42, 43)  # it may have met the office, and jumped past a card
    assert not (laptop.state / "starts-seal").exists()
