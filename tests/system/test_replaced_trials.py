"""A publisher keeps its own trial when a colleague sends the same machines another."""

from harness import expect, known_bug, wait_until
from operating import gives_a_go, publish, versions_on


@known_bug("a publisher whose trial a colleague has replaced prevents a go")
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
    wait_until(lambda: any(event.get("version") == 3 for event in office.status()))
    expect(gives_a_go(office, "--expect", 3), "there is no go")
