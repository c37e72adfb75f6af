"""A publisher is restored from a backup that is too old for the newest head to name its last publication."""

import shutil

import pytest
from harness import expect, known_bug, wait_until
from operating import event_of, gives_a_go, publish, run_on
from test_confirmers import exit_beside
from test_evidence import roster  # noqa: F401
from test_go import dead_contact  # noqa: F401
from watching import own_cache  # noqa: F401

# ruff: noqa: F811


def back_up(machine):
    restored = machine.fleet.machine("restored")
    shutil.copytree(machine.state, restored.state)
    return restored


@pytest.mark.parametrize("signs_since", [False, True])
def test_a_laptop_that_saw_it_replaced_says_so(fleet, roster, signs_since):
    office = fleet.machine("office")
    publish(office, 1)
    restored = back_up(office)
    laptop = fleet.machine("laptop").start(peers=[office.start()])
    for number in range(2, 37):
        publish(office, number)
        if number in (20, 36):
            run_on(office, "fleet", *roster("laptop"), "--wait")
    office.stop()
    if signs_since:
        publish(restored, 99)
    restored.start(peers=[laptop]).wait_for("complete", version=36)
    question = [*roster("restored"), "--min-version", 36]
    if signs_since:
        assert "publication_ignored" in event_of(restored, "fleet", *question, code=1)["reasons"]
    else:
        wait_until(lambda: restored.status()[0]["obstacle"] is None)
        run_on(restored, "fleet", *question, "--wait")


def test_so_does_the_machine_that_signed_them_all_with_its_peer_off(fleet):
    office = fleet.machine("office")
    publish(office, 1)
    restored = back_up(office)
    for number in range(2, 36):
        publish(office, number)
    restored.start(peers=[office.start()]).wait_for("complete", version=35)
    wait_until(lambda: restored.status()[0]["obstacle"] is None)


@pytest.fixture
def after_many_repeats(fleet):
    office = fleet.machine("office")
    first = publish(office, 1)
    office.publish(first)
    restored = back_up(office)
    for _ in range(14):
        assert office.publish(first)["unchanged"]
    publish(office, 2)
    return office.start(), restored


def test_so_does_the_machine_that_repeated_it_many_times(after_many_repeats):
    office, restored = after_many_repeats
    restored.start(peers=[office]).wait_for("complete", version=2)
    wait_until(lambda: restored.status()[0]["obstacle"] is None)


@known_bug("a backup from over 12 unchanged publications of one version ago prevents a go, once the original is gone")
def test_that_machine_is_not_needed(fleet, roster, after_many_repeats):
    office, restored = after_many_repeats
    laptop = fleet.machine("laptop").start(peers=[office])
    laptop.wait_for("complete")
    office.stop()
    restored.start(peers=[laptop]).wait_for("complete", version=2)
    expect(gives_a_go(restored, *roster("restored"), "--min-version", 2), "it calls its first version ignored")


@known_bug(
    "the only publisher takes its own lost version for a colleague's, if that has no tag, as in earlier releases"
)
def test_the_only_publisher_still_confirms_after_going_on_from_an_untagged_version(fleet, dead_contact):
    office = fleet.machine("office")
    publish(office, 1)
    restored = back_up(office)
    publish(office, 2)
    restored.start(peers=[office.start()]).wait_for("complete", version=2)
    for machine in (office, restored):
        machine.stop()
    publish(restored, 3)
    expect(exit_beside(fleet, restored.start(), dead_contact) == 0, "it passes for one of several")
