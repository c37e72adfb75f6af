"""What a laptop last said outlasts the peers that heard it, though nobody was watching."""

import re
import shutil
import signal

import pytest
from harness import events_in, kestrel, wait_until, write_random
from laptops import HOUR_S, cache, laptop_counts, office, set_back, start_unfinished  # noqa: F401
from watching import ask_json, by_name, join

# ruff: noqa: F811

HOLDS_MAPS = re.compile(rb"(?s).{37}\x04maps.{9}[\x80-\xff]*[\x00-\x7f]\x01")  # a card, from the end of its name


def wait_until_kept(keeper, losses=1):
    """Until it has saved a card of the laptop's, and so many that have no verified maps."""

    def has_enough(path):
        cards = path.read_bytes().split(b"laptop")[1:]
        return cards and sum(not HOLDS_MAPS.match(card) for card in cards) >= losses

    return wait_until(lambda: [it for it in keeper.state.glob("kept-*") if not it.suffix and has_enough(it)])[0]


def is_in_touch(machine):
    record = machine.state / "last-contact"
    return record.exists() and record.read_bytes().partition(b"\n")[2][:1] == b"\1"


@pytest.fixture
def loser(fleet, office):
    """A laptop that the watcher has saved as ready, and that has since told the office alone of its loss."""
    laptop = join(fleet, office, "laptop")
    assert laptop_counts(office, "--expect", "2", "--wait", code=0)
    laptop.kill()
    (laptop.out / "maps").resolve().unlink()
    office.stop()
    for kept in office.state.glob("kept-*"):
        kept.unlink()
    start_unfinished(laptop, office.start("--name", "office"))
    return laptop


@pytest.mark.parametrize("end", ["stop", "kill"])
@pytest.mark.parametrize("hours_later", [0, 100])
def test_a_loss_that_was_reported_outlasts_a_crash_of_its_keeper(office, loser, end, hours_later):
    getattr(loser, end)()
    kept = wait_until_kept(office)
    office.kill()
    set_back(kept, hours_later * HOUR_S)
    assert not laptop_counts(office.start("--name", "office"), "--expect", "9", code=1)


def test_the_loss_counts_beside_a_keeper_that_stays_off(fleet, office, loser):
    loser.kill()
    wait_until_kept(office)
    office.kill()
    asking = [*office.places[:6], "--peer", fleet.machine().start().address, "--expect", "9", "--json"]
    assert by_name(events_in(kestrel("fleet", *asking, code=1).stdout)[-1])["laptop"]["state"] != "verified"


def test_a_laptop_that_has_made_good_its_loss_counts_again(office, loser):
    loser.kill()
    wait_until_kept(office)
    office.kill()
    loser.start("--name", "laptop", peers=[office.start("--name", "office")])
    assert laptop_counts(office, "--expect", "2", "--wait", code=0)
    loser.stop()
    assert laptop_counts(office, "--expect", "2", code=0)


def test_a_finished_laptop_counts_after_its_only_keeper_has_left_too(fleet, office, cache):
    camp = join(fleet, office, "camp")
    camp.wait_for("complete")
    office.stop()
    laptop = join(fleet, camp, "laptop")
    assert laptop_counts(camp, "--expect", "2", "--min-version", "1", "--wait", code=0)
    shutil.rmtree(cache)
    laptop.stop()
    camp.stop()
    camp.start("--name", "camp", peers=[office.start("--name", "office")])
    wait_until_kept(office, losses=0)
    camp.wait_for("complete")  # or its own last word is that it is still checking
    camp.stop()
    assert by_name(ask_json(fleet, office, "--expect", "3"))["laptop"]["state"] == "verified"


@pytest.mark.parametrize("restarts", [0, 2])
def test_a_silent_laptop_counts_for_a_bundle_that_has_not_changed(fleet, cache, tmp_path, restarts):
    names = [f"{i:02}".ljust(64, "x") for i in range(14)]
    source = fleet.machine()
    for name in names:
        source.publish(write_random(tmp_path / "small", 100), name)
    laptop = join(fleet, source.start("--name", "hq"), "laptop")
    assert laptop_counts(source, "--expect", "2", "--wait", code=0)
    laptop.stop()
    wait_until(lambda: list(source.state.glob("lists-*")))
    source.publish(write_random(tmp_path / "other", 100, seed=2), names[-2])
    for _ in range(restarts):
        source.stop()
        source.start("--name", "hq")
    assert laptop_counts(source, "--expect", "2", "--bundle", names[-1], code=0)
    assert not laptop_counts(source, "--expect", "2", "--bundle", names[-2], code=1)
    assert not laptop_counts(source, "--expect", "2", code=1)


def test_a_keeper_that_stops_hands_on_the_loss_of_a_laptop_that_has_just_lost_power(fleet, office):
    camp = join(fleet, office, "camp")
    laptop = join(fleet, camp, "laptop")
    assert laptop_counts(office, "--expect", "3", "--wait", code=0)
    laptop.kill()
    office.kill()
    camp.stop()
    (laptop.out / "maps").resolve().unlink()
    for kept in [*office.state.glob("kept-*"), *camp.state.glob("kept-*"), camp.state / "last-contact"]:
        kept.unlink(missing_ok=True)
    start_unfinished(laptop, camp.start("--name", "camp", peers=[office]))
    wait_until_kept(camp)
    laptop.kill()
    office.start("--name", "office", listen=office.address)
    office.wait_for_log("connected to the fleet")
    # Until the camp knows that the office is an anchor, it would tell any neighbour.
    wait_until(lambda: is_in_touch(camp), "the camp to be in touch")
    camp.stop()
    wait_until_kept(office)


def test_a_loss_outlasts_a_keeper_that_is_killed_as_soon_as_the_laptop_has_stopped(fleet, office):
    laptop = join(fleet, office, "laptop")
    assert laptop_counts(office, "--expect", "2", "--wait", code=0)
    laptop.stop()
    (laptop.out / "maps").resolve().unlink()
    start_unfinished(laptop, office)
    laptop.stop()
    office.kill()
    assert not laptop_counts(office.start("--name", "office"), "--expect", "9", code=1)


def test_a_laptop_that_nobody_has_watched_is_listed_though_its_keeper_leaves_at_once(fleet, office):
    camp = join(fleet, office, "camp")
    camp.wait_for("complete")
    office.stop()
    laptop = join(fleet, camp, "laptop")
    laptop.wait_for("complete")
    laptop.stop()
    office.start("--name", "office", peers=[camp]).wait_for("complete")
    camp.stop()
    assert "laptop" in by_name(ask_json(fleet, office, "--expect", "9", code=1))


def test_a_laptop_that_nobody_has_watched_counts_for_a_bundle_that_has_not_changed(fleet, cache, tmp_path):
    names = [f"{i:02}".ljust(64, "x") for i in range(14)]
    source = fleet.machine()
    for name in names:
        source.publish(write_random(tmp_path / "small", 100), name)
    assert join(fleet, source.start("--name", "hq"), "laptop", "--exit-when-complete").wait_for_exit() == 0
    source.publish(write_random(tmp_path / "other", 100, seed=2), names[0])
    view = ask_json(fleet, source, "--expect", "9", "--bundle", names[-1], code=1)
    assert by_name(view)["laptop"]["state"] == "verified"


def test_laptops_that_are_all_stopped_at_once_stay_on_the_list(fleet, office):
    """The office has been restarted, and they are more than it has neighbours, so many are known only to each other."""
    laptops = [fleet.machine().start("--name", f"laptop{n}", peers=[office]) for n in range(100)]
    for laptop in laptops:
        laptop.wait_for("complete")
    office.stop()
    office.start("--name", "office").wait_for_log("connected to the fleet")
    for laptop in laptops:
        laptop.process.terminate()
    for laptop in laptops:
        laptop.wait_for_exit()
    assert ask_json(fleet, office, "--expect", "101", code=0)["verified"] == 101


def test_a_loss_that_is_found_at_a_start_is_handed_on_by_a_relay_that_publishes(fleet, office, tmp_path):
    camp = join(fleet, office, "camp")
    camp.publish(write_random(tmp_path / "notes", 100), "notes")
    laptop = join(fleet, camp, "laptop")
    assert laptop_counts(office, "--expect", "3", "--wait", code=0)
    laptop.kill()
    office.kill()
    (laptop.out / "maps").resolve().unlink()
    start_unfinished(laptop, camp)
    # What the camp keeps of a neighbour that is still here is not handed on unless that neighbour asks for it.
    wait_until_kept(camp, losses=2)
    laptop.process.send_signal(signal.SIGSTOP)
    for kept in office.state.glob("kept-*"):
        kept.unlink()
    office.start("--name", "office", listen=office.address)
    wait_until_kept(office)
    laptop.kill()
