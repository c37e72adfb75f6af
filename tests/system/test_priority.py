"""publish --priority."""

from harness import kestrel, write_random
from operating import run_on


def test_the_priority_that_was_last_given_holds_and_only_new_files_make_a_version(fleet, tmp_path):
    office, orders = fleet.machine(), write_random(tmp_path / "orders", 1000)
    made = [office.publish(orders, "orders", *options) for options in ([], ["--priority", 3], ["--priority=3"], [])]
    made.append(office.publish(write_random(orders, 1000, seed=2), "orders", "--priority", 1))
    assert [(event["version"], event["priority"]) for event in made] == [(1, 0), (1, 3), (1, 3), (1, 3), (2, 1)]
    assert "priority=1" in run_on(office, "set").stdout
    for wrong in ("high", "1.5", "4294967296"):
        refused = kestrel("publish", orders, "--name", "orders", "--priority", wrong, *office.places[:6], code=2)
        assert "whole number" in refused.stderr
