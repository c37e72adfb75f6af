"""No running machine has one bit of such a version, so no program can know of it."""

from harness import expect, known_bug
from operating import gives_a_go, publish, put_in_touch, run_on, versions_on


@known_bug("a version that never left its publisher is replaced without objection while that is off")
def test_a_fix_that_nobody_has_heard_of_prevents_a_go(fleet, tmp_path):
    office, deputy, roster = fleet.machine("office"), fleet.machine("deputy"), tmp_path / "roster"
    publish(deputy, 1)
    for edition in (2, 3):
        publish(office, edition)
    fleet.machine("laptop").start(peers=[office.start()]).wait_for("complete", version=2)
    roster.write_text("laptop\n")
    expect(not gives_a_go(office, "--wait", "--roster", roster), "there is a go")


@known_bug("a rollback with no version passes a colleague's version that no connected machine has heard of")
def test_a_rollback_does_not_pass_a_fix_that_nobody_has_heard_of(fleet):
    office, deputy = fleet.machine("office"), fleet.machine("deputy")
    for edition in (1, 2):
        publish(office, edition)
    deputy.start(peers=[office.start()]).wait_for("complete", version=2)
    deputy.stop()
    publish(deputy, 3)
    run_on(put_in_touch(fleet, office), "rollback", "maps", under=["sh", "-c", '"$@"; :', "-"])
    expect(versions_on(office) == {"maps": 2}, "it has gone back to version 1")
