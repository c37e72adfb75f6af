"""A publisher that has missed a version rolls back under that very number, and the fleet settles on the version."""

import pytest
from harness import snapshot
from operating import event_of, gives_a_go
from test_unseen_versions import miss_a_fix


@pytest.mark.parametrize("_draw", range(6))  # of the versions' ids
def test_a_laptop_that_took_the_rollback_gets_the_fix(fleet, _draw):
    office, laptop, fix = miss_a_fix(fleet)
    assert event_of(office, "rollback", "maps")["version"] == 3
    unaware = fleet.machine("unaware").start(peers=[office.start()])
    unaware.wait_for("complete", version=3)
    fixed = laptop.start(peers=[office]).wait_for("complete", version=3)["content_hash"]
    unaware.wait_for("complete", content_hash=fixed)
    assert snapshot(unaware.out / "maps") == snapshot(fix)
    office.wait_for_log("ignored v3")
    assert not gives_a_go(office, "--expect", 3)
