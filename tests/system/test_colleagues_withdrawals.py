"""A colleague's withdrawal outlasts a thief's versions, and the replacement of the stolen key."""

import pytest
from harness import wait_until
from operating import enrol, event_of, publish, run_on


@pytest.mark.parametrize("forged", [1, 2])
def test_a_laptop_that_was_off_for_all_of_it_removes_the_withdrawn_files(fleet, tmp_path, forged):
    office, laptop, thief = fleet.machine("office").start(), enrol(fleet, "laptop"), enrol(fleet, "thief")
    [stolen] = event_of(office, "key", "list")["publishers"]
    branch = enrol(fleet, "branch", key=tmp_path / "branch.key")
    run_on(office, "key", "add", branch.fleet.key)
    publish(office, 1)
    for machine in (laptop, branch, thief):
        machine.start(peers=[office]).wait_for("complete")
    withdrawn = (laptop.out / "maps").resolve()
    laptop.stop()
    run_on(branch, "withdraw", "maps", "--key", branch.fleet.key)
    for number, signer in enumerate([branch, *[thief] * forged], 3):
        publish(signer, number)
        for machine in (office, thief):
            machine.wait_for("complete", version=number)
    wait_until(lambda: len(list(office.state.glob("versions/*/maps@*"))) == 2)
    fleet.key = tmp_path / "new.key"
    run_on(office, "key", "replace", fleet.key, "--old", stolen, "--drop", "maps")
    publish(office, 9)
    assert laptop.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
    assert not withdrawn.exists()


@pytest.mark.parametrize("edited", [False, True])
def test_also_if_the_publisher_has_heard_only_the_thiefs_version(fleet, tmp_path, edited):
    office, laptop, thief = fleet.machine("office").start(), enrol(fleet, "laptop"), enrol(fleet, "thief")
    [stolen] = event_of(office, "key", "list")["publishers"]
    run_on(office, "key", "add", tmp_path / "branch.key")
    publish(office, 1)
    for machine in (laptop, thief):
        machine.start(peers=[office]).wait_for("complete")
        machine.stop()
    withdrawn = (laptop.out / "maps").resolve()
    if edited:
        withdrawn.write_text("a patient")
    run_on(thief, "withdraw", "maps", "--key", tmp_path / "branch.key")
    publish(thief, 3)
    thief.start(peers=[office])
    office.wait_for("complete", version=3)
    thief.stop()
    fleet.key = tmp_path / "new.key"
    run_on(office, "key", "replace", fleet.key, "--old", stolen, "--drop", "maps")
    publish(office, 9)
    assert laptop.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
    # Only the thief's head tells of that withdrawal, so nothing holds a user's work against the laptop.
    assert withdrawn.read_text() == "a patient" if edited else not withdrawn.exists()


def test_the_direct_parent_of_a_new_keys_version_stays_as_the_previous_one(fleet, tmp_path):
    office, laptop = fleet.machine("office").start(), enrol(fleet, "laptop")
    publish(office, 1)
    assert laptop.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
    previous = (laptop.out / "maps").resolve()
    run_on(office, "key", "replace", tmp_path / "new.key")
    fleet.key = tmp_path / "new.key"
    publish(office, 2)
    office.wait_for("complete", version=2)
    assert laptop.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
    assert previous.exists()
