"""A publisher keeps its own trial when a colleague sends the same machines another."""

import pytest
from harness import wait_until
from operating import event_of, publish, run_on, versions_on
from watching import own_cache  # noqa: F401


@pytest.fixture
def on_trial(fleet):
    office = fleet.machine("office")
    publish(office, 1)
    office.start()
    branch, laptop = (fleet.machine(name).start(peers=[office]) for name in ("branch", "laptop"))
    branch.wait_for("complete")
    publish(branch, 2, "--to", "laptop")
    run_on(office, "fleet", "--expect", 3, "--wait")
    wait_until(lambda: versions_on(office)["maps"] == 2)
    return office, branch, laptop


def test_it_still_counts_for_a_go(on_trial):
    office, _, laptop = on_trial
    for seed in (3, 4):
        publish(office, seed, "--to", "laptop")
    laptop.wait_for("complete", version=4)
    run_on(office, "fleet", "--expect", 3, "--wait")


def test_but_not_if_it_has_missed_the_rollback_between_them(on_trial):
    office, branch, laptop = on_trial
    branch.stop()
    run_on(office, "rollback", "maps")
    publish(office, 4, "--to", "laptop")
    laptop.wait_for("complete", version=4)
    branch.start(peers=[office]).wait_for("complete")
    wait_until(lambda: any(event.get("version") == 4 for event in branch.status()))
    rows = event_of(office, "fleet", "--expect", 3, code=1)["peers"]
    assert [row["state"] for row in rows if row["name"] == "branch"] == ["old_version"]


def test_nor_if_the_key_of_its_own_was_replaced(fleet, on_trial):
    office, branch, laptop = on_trial
    publish(branch, 3, "--to", "laptop", "--to", "office")
    office.wait_for("complete", version=3)
    run_on(office, "fleet", "--expect", 3, "--wait")
    branch.stop()
    fleet.key = fleet.key.with_name("new.key")
    run_on(office, "key", "replace", fleet.key, "--recovery", fleet.key.with_name("recovery.key"), "--drop", "maps")
    publish(office, 4, "--to", "laptop", "--to", "office")
    laptop.wait_for("complete", version=4)
    rows = event_of(office, "fleet", code=1)["peers"]
    assert [row["state"] for row in rows if row["name"] == "branch"] in (["old_version"], ["silent"])
