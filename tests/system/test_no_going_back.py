"""A laptop keeps to the version that it had installed, though it loses that one's record or files."""

import shutil

from harness import expect, known_bug, snapshot, wait_until
from mounted import mounted, run
from operating import publish, versions_on


def test_a_laptop_that_lost_its_state_folder_learns_its_version_from_the_output_folder(fleet):
    office, stale, laptop = map(fleet.machine, ("office", "stale", "laptop"))
    publish(office, 1)
    stale.start(peers=[office.start()]).wait_for("complete")
    stale.stop()
    second = publish(office, 2)
    assert laptop.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
    office.stop()
    shutil.rmtree(laptop.state)
    laptop.start(peers=[stale.start()])
    wait_until(lambda: versions_on(laptop) == {"maps": 2} or laptop.events("complete"))
    assert snapshot(laptop.out / "maps") == snapshot(second)
    office.start(peers=[laptop])
    assert laptop.wait_for("complete")["version"] == 2


def test_so_does_one_that_is_restored_while_its_drive_is_away(fleet):
    office, stale, laptop = map(fleet.machine, ("office", "stale", "laptop"))
    publish(office, 1)
    assert stale.start("--exit-when-complete", peers=[office.start()]).wait_for_exit() == 0
    with mounted("ext4", laptop.out) as drive:
        assert laptop.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
        backup = shutil.copytree(laptop.state, laptop.folder / "backup")
        second = publish(office, 2)
        laptop.start(peers=[office]).wait_for("complete", version=2)
        for machine in (laptop, office):
            machine.stop()
        shutil.rmtree(laptop.state)
        backup.rename(laptop.state)
        run("umount", "--lazy", laptop.out)
        laptop.start(peers=[stale.start()]).wait_for_log("v1 is stuck")
        run("mount", "-o", "loop", drive / "image", laptop.out)
        wait_until(lambda: versions_on(laptop) == {"maps": 2} or laptop.events("complete"))
        laptop.stop()
        assert snapshot(laptop.out / "maps") == snapshot(second)


@known_bug("a running peer asks only its first drive which version that has")
def test_and_one_that_is_given_another_drive_while_it_runs(fleet):
    office, stale, other, laptop = map(fleet.machine, ("office", "stale", "other", "laptop"))
    publish(office, 1)
    assert stale.start("--exit-when-complete", peers=[office.start()]).wait_for_exit() == 0
    second = publish(office, 2)
    with mounted("ext4", other.out):
        other.start(peers=[office]).wait_for("complete", version=2)
        for machine in (other, office):
            machine.stop()
        laptop.start(peers=[stale.start()]).wait_for("complete")
        run("mount", "--bind", other.out, laptop.out)
        try:
            wait_until(lambda: versions_on(laptop) == {"maps": 2} or len(laptop.events("complete")) > 1)
            laptop.stop()
        finally:
            run("umount", "--lazy", laptop.out)
        expect(snapshot(other.out / "maps") == snapshot(second), "the drive is back on version 1")


def test_but_not_the_version_of_another_fleet(fleet, make_fleet):
    office, laptop, other = fleet.machine("office"), fleet.machine("laptop"), make_fleet().machine("office")
    publish(office, 1, "--number", 5)
    assert laptop.start("--exit-when-complete", peers=[office.start()]).wait_for_exit() == 0
    shutil.rmtree(laptop.state)
    theirs = publish(other, 2)
    laptop.fleet = other.fleet
    laptop.start(peers=[other.start()]).wait_for("complete")
    assert snapshot(laptop.out / "maps") == snapshot(theirs)


def test_nor_a_trial_for_the_machine_that_the_folder_was_copied_from(fleet):
    office, canary, laptop = map(fleet.machine, ("office", "canary", "laptop"))
    first = publish(office, 1)
    publish(office, 2, "--to", "canary")
    assert canary.start("--exit-when-complete", peers=[office.start()]).wait_for_exit() == 0
    shutil.copytree(canary.out, laptop.out, symlinks=True)
    assert laptop.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
    assert snapshot(laptop.out / "maps") == snapshot(first)
