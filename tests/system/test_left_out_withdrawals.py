"""A laptop that has removed a bundle which it leaves out owes nothing more for that."""

import pytest
from harness import expect, known_bug, wait_until, write_tree
from operating import gives_a_go, publish, run_on, versions_on
from test_evidence import roster  # noqa: F401

# ruff: noqa: F811


@pytest.mark.parametrize(
    "has_own_file",
    [pytest.param(False, marks=known_bug("a trial after the withdrawal of a left-out bundle prevents a go")), True],
)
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
    run_on(office, "fleet", *roster("laptop"), "--wait", "--bundle", "maps")
    expect(gives_a_go(office, *roster("laptop")) != has_own_file, "the verdict is wrong")
