"""What is still wrong with `rollback`. These are open bugs."""

import shutil

from harness import expect, known_bug, snapshot, wait_until
from operating import gives_a_go, publish, run_on


@known_bug("the first version that skips numbers after the state folder has moved cannot be rolled back")
def test_a_publisher_that_has_only_moved_goes_back_over_skipped_numbers(fleet):
    office, moved = fleet.machine(), fleet.machine()
    publish(office, 1, "--number", 20270101)
    shutil.copytree(office.state, moved.state)
    publish(moved, 2, "--number", 20270108)
    done = run_on(moved, "rollback", "maps", under=["sh", "-c", '"$@"; :', "-"])
    expect("Published" in done.stdout, "it refused")


@known_bug("a bundle's first version that skips numbers cannot be rolled back")
def test_an_only_publisher_goes_back_over_its_first_date(fleet):
    office = fleet.machine()
    publish(office, 1)
    publish(office, 2, "--number", 20270108)
    done = run_on(office, "rollback", "maps", under=["sh", "-c", '"$@"; :', "-"])
    expect("Published" in done.stdout, "it refused")


@known_bug("a rollback beats a withdrawal with its number, except on machines that had that")
def test_the_fleet_settles_on_one_of_a_rollback_and_a_withdrawal(fleet):
    office, deputy, laptop = (fleet.machine() for _ in range(3))
    for edition in (1, 2):
        publish(office, edition)
    deputy.start(peers=[office.start()]).wait_for("complete", version=2)
    office.stop()
    run_on(deputy, "withdraw", "maps")
    deputy.wait_for("withdrawn")
    deputy.stop()
    run_on(office, "rollback", "maps")
    deputy.start(peers=[office.start()])
    wait_until(lambda: (deputy.out / "maps").exists() or "first: withdrawn" in run_on(deputy, "status").stdout)
    laptop.start(peers=[office, deputy]).wait_for("complete", version=3)
    expect((laptop.out / "maps").exists() == (deputy.out / "maps").exists(), "only the laptop has the bundle")


@known_bug("a laptop that never heard of a colleague's version takes the rollback of a publisher that missed it too")
def test_no_laptop_gets_content_from_two_changes_ago(fleet):
    office, deputy, laptop = (fleet.machine() for _ in range(3))
    first = publish(office, 1)
    publish(office, 2)
    deputy.start(peers=[office.start()]).wait_for("complete", version=2)
    deputy.stop()
    publish(deputy, 3)
    run_on(office, "rollback", "maps")
    laptop.start(peers=[office]).wait_for("complete", version=3)
    expect(snapshot(laptop.out / "maps") != snapshot(first), "it has the content of version 1")


@known_bug("a version that never left its publisher is replaced without objection while that is off")
def test_a_fix_that_nobody_has_heard_of_prevents_a_go(fleet, tmp_path):
    office, deputy, roster = fleet.machine("office"), fleet.machine("deputy"), tmp_path / "roster"
    publish(deputy, 1)
    for edition in (2, 3):
        publish(office, edition)
    fleet.machine("laptop").start(peers=[office.start()]).wait_for("complete", version=2)
    roster.write_text("laptop\n")
    expect(not gives_a_go(office, "--wait", "--roster", roster), "there is a go")
