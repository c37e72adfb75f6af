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
