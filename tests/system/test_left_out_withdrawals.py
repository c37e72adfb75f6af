"""A laptop that has removed a bundle which it leaves out owes nothing more for that."""

import pytest
from harness import wait_until, write_tree
from operating import event_of, publish, run_on, versions_on
from test_evidence import roster  # noqa: F401

# ruff: noqa: F811


@pytest.mark.parametrize("has_own_file", [False, True])
def test_during_a_later_trial_only_what_is_left_prevents_a_go(fleet, roster, has_own_file):
    office = fleet.machine("office")
    publish(office, 1)
    office.publish(write_tree(office.folder / "orders"), "orders")
    laptop = fleet.machine("laptop").start(peers=[office.start()])
    laptop.wait_for("complete", name="orders")
    laptop.stop()
    if has_own_file:
        (laptop.out / "orders/mine").write_text("notes")
    laptop.start("--only", "maps", peers=[office])
    run_on(office, "withdraw", "orders")
    wait_until(lambda: not (laptop.out / "orders").exists())
    publish(office, 3, "--to", "office", name="orders")
    wait_until(lambda: versions_on(laptop)["orders"] == 3)
    run_on(office, "fleet", *roster("laptop"), "--wait", *["--bundle", "maps"] * has_own_file)
    run_on(office, "fleet", *roster("laptop"), code=int(has_own_file))


@pytest.mark.parametrize("is_published_again", [False, True])
def test_a_trial_that_knew_of_no_withdrawal_does_not_excuse_a_laptop_that_is_off(fleet, roster, is_published_again):
    office = fleet.machine("office")
    publish(office, 1)
    publish(office, 2, name="orders")
    office.start()
    branch, laptop = (fleet.machine(name).start(peers=[office]) for name in ("branch", "laptop"))
    run_on(office, "fleet", "--expect", 3, "--wait")
    for machine in (office, laptop):
        machine.stop()
    publish(branch, 3, "--to", "branch", "--number", 5, name="orders")
    laptop.start("--only", "maps", peers=[branch]).wait_for("complete")
    wait_until(lambda: versions_on(laptop)["orders"] == 5)
    for machine in (laptop, branch):
        machine.stop()
    run_on(office, "withdraw", "orders")
    if is_published_again:
        publish(office, 4, name="orders")
    branch.start(peers=[office.start()])
    run_on(office, "fleet", *roster("laptop\nbranch"), "--wait", "--bundle", "maps")
    assert event_of(office, "fleet", *roster("laptop"), code=1)["verified"] == 0
