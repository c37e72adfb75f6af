"""`rollback` among versions whose publishers did not know of each other."""

import pytest
from harness import snapshot, wait_until
from operating import event_of, gives_a_go, publish, run_on, versions_on
from test_unseen_versions import miss_a_fix
from test_way_back import backup_of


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


@pytest.mark.parametrize("promotes", [True, False])
def test_a_rollback_that_may_be_meant_for_all_does_not_end_a_trial_instead(fleet, promotes):
    office = fleet.machine("office")
    good = publish(office, 1)
    publish(office, 2, "--to", "tester")
    restored = backup_of(fleet, office)
    if promotes:
        run_on(office, "rollback", "maps")
        run_on(restored, "promote", "maps")
    else:
        for edition in (3, 4):
            publish(office, edition, "--to", "tester")
        publish(restored, 5)
    trial = versions_on(office)["maps"]
    tester = fleet.machine("tester").start(peers=[office.start()])
    tester.wait_for("complete", version=trial)
    office.stop()
    restored.start(peers=[tester])
    wait_until(lambda: f"v{trial}" in run_on(restored, "status").stdout)
    assert "cannot tell which change to undo" in run_on(restored, "rollback", "maps", code=2).stderr
    restored.publish(good, "maps", "--allow-shrink")
    tester.wait_for("complete", version=trial + 1)


def test_nor_does_it_on_the_machine_that_signed_the_trial(fleet):
    office, deputy = fleet.machine("office"), fleet.machine("deputy")
    publish(office, 1)
    deputy.start(peers=[office.start()]).wait_for("complete")
    deputy.stop()
    publish(office, 2, "--to", "tester")
    run_on(office, "rollback", "maps")
    publish(deputy, 9)
    deputy.start(peers=[office])
    office.wait_for_log("ignored maps v2")
    assert "cannot tell which change to undo" in run_on(office, "rollback", "maps", code=2).stderr
