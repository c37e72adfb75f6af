"""`rollback` among versions whose publishers did not know of each other."""

import pytest
from harness import snapshot, wait_until
from operating import event_of, gives_a_go, publish, put_in_touch, run_on, versions_on
from test_unseen_versions import miss_a_fix
from test_way_back import backup_of


@pytest.mark.parametrize("_draw", range(6))  # of the versions' ids
def test_the_fleet_settles_on_one_of_a_rollback_and_a_fix_and_gives_no_go(fleet, _draw):
    office, laptop, _ = miss_a_fix(fleet)
    assert event_of(office, "rollback", "maps", 1)["version"] == 3
    unaware = fleet.machine("unaware").start(peers=[office.start()])
    unaware.wait_for("complete", version=3)
    laptop.start(peers=[office]).wait_for("complete", version=3)
    wait_until(lambda: laptop.events("complete")[-1]["content_hash"] == unaware.events("complete")[-1]["content_hash"])
    assert snapshot(unaware.out / "maps") == snapshot(laptop.out / "maps")
    wait_until(lambda: any("ignored" in run_on(machine, "status").stdout for machine in (office, laptop)))
    assert not gives_a_go(office, "--expect", 3)


def test_a_withdrawal_wins_over_a_rollback_that_missed_it_and_there_is_no_go(fleet):
    office, deputy, laptop = (fleet.machine() for _ in range(3))
    publish(office, 1)
    publish(office, 2)
    deputy.start(peers=[office.start()]).wait_for("complete", version=2)
    office.stop()
    run_on(deputy, "withdraw", "maps")
    deputy.wait_for("withdrawn")
    deputy.stop()
    run_on(office, "rollback", "maps", 1)
    deputy.start(peers=[office.start()])
    for machine in (office, laptop.start(peers=[office, deputy])):
        machine.wait_for("withdrawn")
    assert not (deputy.out / "maps").exists() and not (laptop.out / "maps").exists()
    wait_until(lambda: "ignored" in run_on(office, "status").stdout)
    assert not gives_a_go(office, "--expect", 3)


@pytest.mark.parametrize("promotes", [True, False])
def test_a_rollback_that_may_be_meant_for_all_does_not_end_a_trial_instead(fleet, promotes):
    office = fleet.machine("office")
    good = publish(office, 1)
    publish(office, 2, "--to", "tester")
    restored = backup_of(fleet, office)
    if promotes:
        run_on(office, "rollback", "maps", 1, "--to", "tester")
        run_on(restored, "promote", "maps")
    else:
        for edition in (3, 4):
            publish(office, edition, "--to", "tester")
        publish(restored, 5)
    trial = versions_on(office)["maps"]
    tester = fleet.machine("tester").start(peers=[office.start()])
    tester.wait_for("complete", version=trial)
    office.stop()
    tester.stop()
    restored.start(peers=[tester.start()])  # with nobody further to ask
    wait_until(lambda: f"v{trial}" in run_on(restored, "status").stdout)
    put_in_touch(fleet, restored)
    assert "no record of what maps had" in run_on(restored, "rollback", "maps", code=2).stderr
    restored.publish(good, "maps", "--allow-shrink")
    tester.wait_for("complete", version=trial + 1)


def test_nor_does_it_on_the_machine_that_signed_the_trial(fleet):
    office, deputy = fleet.machine("office"), fleet.machine("deputy")
    publish(office, 1)
    deputy.start(peers=[office.start()]).wait_for("complete")
    deputy.stop()
    publish(office, 2, "--to", "tester")
    run_on(office, "rollback", "maps", 1, "--to", "tester")
    publish(deputy, 9)
    deputy.start(peers=[office])
    put_in_touch(fleet, office).wait_for_log("ignored maps v2")
    assert "no record of what maps had" in run_on(office, "rollback", "maps", code=2).stderr


def test_a_rollback_that_missed_a_withdrawal_does_not_bring_the_files_back(fleet):
    office, colleague, laptop = map(fleet.machine, ("office", "colleague", "laptop"))
    publish(office, 1)
    colleague.start(peers=[office.start()]).wait_for("complete", version=1)
    publish(office, 2)
    colleague.wait_for("complete", version=2)
    colleague.stop()
    run_on(office, "withdraw", "maps")
    laptop.start(peers=[office])
    wait_until(lambda: any(it.get("withdrawn") and it["complete"] for it in laptop.status()))
    run_on(colleague, "rollback", "maps", "1", "--key", fleet.key)
    colleague.start(peers=[office])
    wait_until(lambda: any(it.get("withdrawn") for it in colleague.status()))
    laptop.stop()
    laptop.start("--exit-when-complete", peers=[office]).wait_for_exit()
    assert not (laptop.out / "maps").exists()
