"""A publisher keeps its own trial when a colleague sends the same machines another."""

from harness import wait_until
from operating import publish, run_on, versions_on


def test_it_still_counts_for_a_go(fleet):
    office = fleet.machine("office")
    publish(office, 1)
    publish(office, 2, "--to", "laptop")
    office.start()
    branch, laptop = (fleet.machine(name).start(peers=[office]) for name in ("branch", "laptop"))
    branch.wait_for("complete")
    wait_until(lambda: versions_on(branch)["maps"] == 2)
    publish(branch, 3, "--to", "laptop")
    laptop.wait_for("complete", version=3)
    run_on(office, "fleet", "--expect", 3, "--wait")
