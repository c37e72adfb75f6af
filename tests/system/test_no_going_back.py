"""A laptop keeps to the version that it had installed, though it loses that one's record or files."""

import shutil

import pytest
from harness import snapshot, wait_until
from mounted import mounted, run
from operating import publish, run_on, versions_on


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
    assert laptop.wait_for("complete")["version"] == 2
    assert snapshot(laptop.out / "maps") == snapshot(second)


@pytest.fixture
def restored(fleet):
    """An office, a laptop with version 2 and the state folder of version 1, and version 2's file. Both are off."""
    office, laptop = map(fleet.machine, ("office", "laptop"))
    publish(office, 1)
    assert laptop.start("--exit-when-complete", peers=[office.start()]).wait_for_exit() == 0
    backup = shutil.copytree(laptop.state, laptop.folder / "backup")
    second = publish(office, 2)
    laptop.start(peers=[office]).wait_for("complete", version=2)
    for machine in (laptop, office):
        machine.stop()
    shutil.rmtree(laptop.state)
    backup.rename(laptop.state)
    return office, laptop, second


def test_status_does_not_call_the_earlier_version_complete_meanwhile(restored):
    _, laptop, _ = restored
    [status] = laptop.status()
    assert not status["complete"]
    assert "version 2" in status["problem"]


@pytest.mark.parametrize("has_index", [True, False], ids=["this release", "an earlier release"])
def test_status_names_the_installed_version_after_a_restore(restored, has_index):
    office, laptop, second = restored
    for note in () if has_index else laptop.out.glob(".kestrel/*.index"):
        note.unlink()
    installed = (laptop.out / "maps").resolve()
    laptop.start()
    wait_until(lambda: [it for it in laptop.status() if it.get("version") == 2 and it["path"]])
    (status,) = (it for it in laptop.status() if "version" in it)
    assert (status["place"], status["older_version"], status["modified"]) == ("installed", None, None)
    if not has_index:
        assert not status["complete"]
        office.start(peers=[laptop])
    assert laptop.wait_for("complete")["version"] == 2
    run_on(laptop, "verify")
    assert (laptop.out / "maps").resolve() == installed
    assert snapshot(laptop.out / "maps") == snapshot(second)


def test_the_switch_does_not_go_behind_a_version_that_came_unnoticed(fleet, barrier):
    office, stale, other, laptop = map(fleet.machine, ("office", "stale", "other", "laptop"))
    publish(office, 1)
    assert stale.start("--exit-when-complete", peers=[office.start()]).wait_for_exit() == 0
    second = publish(office, 2)
    other.start(peers=[office]).wait_for("complete", version=2)
    for machine in (other, office):
        machine.stop()
    placing = barrier.before("rename", laptop.out / ".kestrel/maps@*")
    laptop.start(peers=[stale.start()], env=barrier.env())
    placing.wait()
    (other.out / ".kestrel/lock").unlink()
    run("cp", "-a", f"{other.out}/.", laptop.out)
    placing.release()
    assert laptop.wait_for("complete")["version"] == 2
    assert snapshot(laptop.out / "maps") == snapshot(second)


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
        assert snapshot(other.out / "maps") == snapshot(second)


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
