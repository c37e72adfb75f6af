"""publish --priority."""

from harness import kestrel, write_random


def test_another_priority_makes_a_new_version_of_the_same_files(fleet, tmp_path):
    office, orders = fleet.machine(), write_random(tmp_path / "orders", 1000)
    made = [office.publish(orders, "orders", *options) for options in ([], ["--priority", 3], ["--priority=3"], [])]
    assert [(event["version"], event["priority"]) for event in made] == [(1, 0), (2, 3), (2, 3), (2, 3)]
    for wrong in ("high", "1.5", "4294967296"):
        refused = kestrel("publish", orders, "--name", "orders", "--priority", wrong, *office.places[:6], code=2)
        assert "whole number" in refused.stderr
