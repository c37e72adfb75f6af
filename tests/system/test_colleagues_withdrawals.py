"""A colleague's withdrawal outlasts a thief's versions, and the replacement of the stolen key."""

import pytest
from harness import expect, known_bug, wait_until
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


def withdraw_behind_a_theft(fleet, tmp_path, is_told=True):
    """A laptop has version 1, and is off. It is withdrawn, but the office hears only a thief's version after that."""
    office, laptop, thief = fleet.machine("office").start(), enrol(fleet, "laptop"), enrol(fleet, "thief")
    [stolen] = event_of(office, "key", "list")["publishers"]
    run_on(office, "key", "add", tmp_path / "branch.key")
    publish(office, 1)
    for machine in (laptop, thief):
        machine.start(peers=[office]).wait_for("complete")
        machine.stop()
    branch = thief if is_told else enrol(fleet, "branch")
    if not is_told:
        branch.start(peers=[office]).wait_for("complete")
        branch.stop()
    run_on(branch, "withdraw", "maps", "--key", tmp_path / "branch.key")
    publish(thief, 3, "--number", 3)
    thief.start(peers=[office])
    office.wait_for("complete", version=3)
    thief.stop()
    fleet.key = tmp_path / "new.key"
    run_on(office, "key", "replace", fleet.key, "--old", stolen, "--drop", "maps")
    publish(office, 9)
    publish(office, 1, name="orders")
    (roster := tmp_path / "roster").write_text("office\nlaptop\n")
    return office, laptop, (laptop.out / "maps").resolve(), roster


@pytest.mark.parametrize("copy", ["installed", "edited", "in a former folder", "left out"])
def test_also_if_the_publisher_has_heard_only_the_thiefs_version(fleet, tmp_path, copy):
    office, laptop, withdrawn, roster = withdraw_behind_a_theft(fleet, tmp_path)
    if copy == "edited":
        withdrawn.write_text("a patient")
        assert laptop.start("--exit-when-complete", peers=[office]).wait_for_exit() == 1
        assert withdrawn.read_text() == "a patient"
        return
    if copy == "in a former folder":
        laptop.out = tmp_path / "new"
    laptop.start(*(["--only", "orders"] if copy == "left out" else []), peers=[office])
    run_on(office, "fleet", "--wait", "--roster", roster)
    assert not withdrawn.exists()


@known_bug("a withdrawal that no running machine has heard of is passed over")
def test_also_if_no_version_that_it_has_heard_tells_of_the_withdrawal(fleet, tmp_path):
    office, laptop, withdrawn, roster = withdraw_behind_a_theft(fleet, tmp_path, is_told=False)
    laptop.start("--only", "orders", peers=[office])
    run_on(office, "fleet", "--wait", "--roster", roster)
    expect(not withdrawn.exists(), "the files stay under a go")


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
