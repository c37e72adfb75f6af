"""A laptop that is off is judged by its last card, and by what the fleet has learnt since."""

import json
import signal

import pytest
from harness import KESTREL, wait_until, write_random
from operating import event_of, publish, run_on
from test_evidence import age_cards, roster  # noqa: F401
from watching import ask, ask_json, get, join

# ruff: noqa: F811

TWO_DAYS_S = 48 * 3600


@pytest.fixture
def office(fleet):
    machine = fleet.machine("office")
    publish(machine, 1)
    return machine.start()


@pytest.fixture
def laptop(fleet, office, roster):
    """The watcher has its card, which says that it is ready."""
    machine = fleet.machine("laptop").start(peers=[office])
    ask(fleet, office, *roster("laptop"), "--wait")
    return machine


@pytest.mark.parametrize("office_stops_first", [True, False], ids=["keeper_stopped", "two_days"])
def test_a_bundle_that_came_unwatched_is_not_taken_to_be_gone(fleet, office, laptop, roster, office_stops_first):
    publish(office, 2, name="patients")
    # Another watcher's count, whose list is not kept.
    run_on(office, "fleet", *roster("laptop"), "--wait", env={"XDG_CACHE_HOME": str(office.folder)})
    for machine in (office, laptop) if office_stops_first else (laptop, office):
        machine.stop()
    age_cards(office, 0 if office_stops_first else TWO_DAYS_S)
    run_on(office.start(), "withdraw", "patients")
    office.wait_for("withdrawn")
    assert ask_json(fleet, office, *roster("laptop"), code=1)["verified"] == 0


def test_a_card_from_before_a_bundle_does_not_say_that_it_has_gone(fleet, office, laptop, roster):
    laptop.stop()
    publish(office, 2, name="patients")
    run_on(office, "withdraw", "patients")
    office.wait_for("withdrawn")
    view = ask_json(fleet, office, *roster("laptop"), "--bundle", "patients", code=1)
    assert not view["withdrawn"]
    assert "It may still be on: laptop." in view["summary"]
    ask(fleet, office, *roster("laptop"), code=1)
    assert laptop.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
    ask(fleet, office, *roster("laptop"))


def test_nor_does_one_from_after_an_earlier_withdrawal_of_that_name(fleet, office, laptop, roster):
    publish(office, 2, name="patients")
    run_on(office, "withdraw", "patients")
    laptop.wait_for("withdrawn")
    ask(fleet, office, *roster("laptop"), "--wait")
    laptop.stop()
    publish(office, 3, name="patients")
    run_on(office, "withdraw", "patients")
    office.wait_for("withdrawn", version=4)
    assert ask_json(fleet, office, *roster("laptop"), code=1)["verified"] == 0


def test_a_trial_does_not_hide_a_version_that_has_not_left_its_publisher(office, laptop, roster):
    office.stop()
    publish(office, 2)
    publish(office, 3, "--to", "office")
    assert event_of(office, "fleet", "--peer", laptop.address, *roster("laptop"), code=1)["verified"] == 0


def test_a_trial_for_another_machine_does_not_end_the_news_of_a_lost_copy(fleet, office, laptop, roster):
    laptop.stop()
    laptop.start("--on-complete", "false", peers=[office]).wait_for("hook")
    run_on(office, "fleet", code=1, env={"XDG_CACHE_HOME": str(office.folder)})
    for machine in (laptop, office):
        machine.stop()
    age_cards(office, TWO_DAYS_S)
    publish(office, 2, "--to", "office")
    office.start().wait_for("complete", version=2)
    assert ask_json(fleet, office, *roster("laptop"), code=1)["verified"] == 0


def test_a_command_that_ends_later_keeps_what_another_has_heard(fleet, office, laptop, roster):
    early = fleet.machine()
    early.launch([KESTREL, "fleet", *office.places[:6], "--expect", "9", "--wait", "--json"])
    early.wait_for("fleet")
    early.process.send_signal(signal.SIGSTOP)
    for machine in (laptop, office):
        machine.kill()
    laptop.start("--on-complete", "false").wait_for("hook")
    ask(fleet, laptop, code=1)
    laptop.kill()
    early.process.send_signal(signal.SIGCONT)
    early.stop(signal.SIGINT)
    assert ask_json(fleet, office.start(), *roster("laptop"), code=1)["verified"] == 0


def test_a_dropped_version_gets_no_go_on_a_laptop_that_has_not_heard(fleet, office, laptop, roster):
    laptop.stop()
    keys = fleet.key.parent
    run_on(office, "key", "replace", keys / "new.key", "--recovery", keys / "recovery.key", "--drop", "maps")
    assert "a key that has been replaced" in ask(fleet, office, *roster("laptop"), code=1).stdout


def test_a_dropped_version_on_a_machine_outside_the_roster_prevents_no_go(fleet, office, laptop, roster):
    office.stop()
    publish(laptop, 9, "--number", "9")
    ask(fleet, laptop, *roster("laptop"), "--min-version", 9, "--wait")
    laptop.stop()
    keys = fleet.key.parent
    fleet.key = keys / "new.key"
    run_on(office.start(), "key", "replace", fleet.key, "--recovery", keys / "recovery.key")
    office.wait_for("complete", version=office.publish(write_random(office.folder / "sound", 20_000))["version"])
    run_on(office, "fleet", *roster("office"))
    run_on(office, "fleet", *roster("office\nlaptop"), code=1)


def test_nor_does_one_among_many_bundles_of_two_keys(fleet, office, laptop, roster):
    keys, stolen = fleet.key.parent, fleet.key
    [old] = event_of(office, "key", "list")["publishers"]
    fleet.key = keys / "second.key"
    run_on(office, "key", "add", fleet.key, "--recovery", keys / "recovery.key")
    for number in range(12):
        publish(office, number, name=f"forms-{number}")
    ask(fleet, office, *roster("laptop"), "--wait")
    office.stop()
    fleet.key = stolen
    publish(laptop, 9, "--number", "9")
    ask(fleet, laptop, *roster("laptop"), "--bundle", "maps", "--min-version", 9, "--wait")
    laptop.stop()
    fleet.key = keys / "new.key"
    run_on(office.start(), "key", "replace", fleet.key, "--old", old, "--recovery", keys / "recovery.key")
    publish(office, 2)
    office.wait_for("complete", version=2)
    run_on(office, "fleet", *roster("office"), "--wait")
    run_on(office, "fleet", *roster("office\nlaptop"), code=1)


def test_but_one_of_a_key_that_was_not_replaced_does(fleet, office, laptop, roster):
    keys = fleet.key.parent
    publish(office, 1, name="forms")
    [old] = event_of(office, "key", "list")["publishers"]
    fleet.key = keys / "second.key"
    run_on(office, "key", "add", fleet.key, "--recovery", keys / "recovery.key")
    ask(fleet, office, *roster("laptop"), "--wait")
    office.stop()
    publish(laptop, 9, "--number", "9")
    ask(fleet, laptop, *roster("laptop"), "--bundle", "maps", "--min-version", 9, "--wait")
    laptop.stop()
    run_on(office.start(), "key", "replace", keys / "new.key", "--old", old, "--recovery", keys / "recovery.key")
    publish(office, 2)
    office.wait_for("complete", version=2)
    assert "maps v9" in run_on(office, "fleet", *roster("office"), code=1).stdout


def test_nothing_is_called_withdrawn_before_the_fleet_has_answered(fleet, office):
    run_on(office, "withdraw", "maps")
    office.stop()
    join(fleet, office.start("--http", "0"), "laptop")
    wait_until(lambda: "kestrel_bundle_version{" in get(office, "metrics"))
    first = wait_until(lambda: (view := json.loads(get(office, "fleet.json")))["states"]["removed"] and view)
    assert not (first["withdrawn"] and first["verdict"] == "counting")
