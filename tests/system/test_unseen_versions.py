"""A publisher that has missed versions undoes none of them unnoticed."""

import os
import shutil

import pytest
from harness import snapshot, wait_until
from operating import event_of, gives_a_go, publish, put_in_touch, run_on, versions_on
from small_disk import SmallDisk


def rolled_back_to(machine, *words):
    return event_of(machine, "rollback", "maps", *words)["content_of"]


def test_a_restored_publisher_goes_back_only_once_it_has_heard_from_the_fleet(fleet):
    office, restored = fleet.machine(), fleet.machine()
    for edition in (1, 2):
        publish(office, edition)
    shutil.copytree(office.state, restored.state)
    assert "Stored here: v1" in run_on(restored, "rollback", "maps", code=2).stderr
    assert "Stored here: v1" in run_on(restored.start(), "rollback", "maps", code=2).stderr
    fleet.machine().start(peers=[restored]).wait_for("complete", version=2)
    assert rolled_back_to(restored) == 1


def test_a_state_folder_does_not_pass_for_a_copy_because_a_backup_has_linked_its_files(fleet, tmp_path):
    office = fleet.machine()
    publish(office, 1, "--number", 20270101)
    shutil.copytree(office.state, tmp_path / "backup", copy_function=os.link)
    publish(office, 2, "--number", 20270108)
    assert rolled_back_to(put_in_touch(fleet, office)) == 20270101


@pytest.mark.parametrize("first", [1, 20270101])
@pytest.mark.parametrize("moves", [False, True])
def test_a_named_version_comes_back_over_skipped_numbers(fleet, first, moves):
    office = fleet.machine()
    good = publish(office, 1, "--number", first)
    if moves:
        original, office = office, fleet.machine()
        shutil.copytree(original.state, office.state)
    publish(office, 2, "--number", 20270108)
    publish(office, 2, "--number", 20270109)
    assert rolled_back_to(office, f"v{first}") == first
    laptop = fleet.machine().start(peers=[office.start()])
    laptop.wait_for("complete", version=20270110)
    assert snapshot(laptop.out / "maps") == snapshot(good)


def test_a_colleagues_first_dated_version_has_a_way_back(fleet):
    office = fleet.machine()
    publish(office, 1, "--number", 20270101)
    deputy = fleet.machine().start(peers=[office.start()])
    deputy.wait_for("complete")
    publish(deputy, 2, "--number", 20270108)
    assert rolled_back_to(deputy) == 20270101


@pytest.mark.parametrize("is_of_an_earlier_release", [False, True])
def test_a_backups_first_dated_version_leaves_the_choice_to_the_operator(fleet, is_of_an_earlier_release):
    office, restored = fleet.machine(), fleet.machine()
    publish(office, 1, "--number", 20270101)
    shutil.copytree(office.state, restored.state)
    if is_of_an_earlier_release:
        (restored.state / "publisher/maps.stamp").unlink()
    else:
        fleet.machine().start(peers=[restored.start()]).wait_for("complete")
    publish(restored, 3, "--number", 20270115)
    put_in_touch(fleet, restored)
    assert "no record of what maps had" in run_on(restored, "rollback", "maps", code=2).stderr


def miss_a_fix(fleet, *numbers):
    """The office publishes twice, and is off while a colleague sends a laptop a fix. All three are stopped."""
    office, deputy, laptop = map(fleet.machine, ("office", "deputy", "laptop"))
    first, second, third = numbers or (1, 2, 3)
    publish(office, 1, "--number", first)
    publish(office, 2, "--number", second)
    deputy.start(peers=[office.start()]).wait_for("complete", version=second)
    office.stop()
    fix = publish(deputy, 3, "--number", third)
    laptop.start(peers=[deputy]).wait_for("complete", version=third)
    laptop.stop()
    deputy.stop()
    return office, laptop, fix


@pytest.mark.parametrize("camp", ["off", "alone", "with a laptop"])
def test_a_publisher_that_is_cut_off_does_not_guess_which_change_to_undo(fleet, camp):
    office, laptop, _ = miss_a_fix(fleet)
    if camp != "off":
        office.start(peers=[laptop])  # its first contact, which is off
    if camp == "with a laptop":
        fleet.machine().start(peers=[office]).wait_for("complete", version=2)
    assert "Stored here: v1" in run_on(office, "rollback", "maps", code=2).stderr
    assert versions_on(office) == {"maps": 2}


@pytest.mark.parametrize("skips", [False, True])
def test_a_laptop_with_a_fix_takes_a_rollback_that_did_not_know_of_it_and_protests(fleet, tmp_path, skips):
    office, laptop, _ = miss_a_fix(fleet, *(2, 4, 6) * skips)
    if not skips:
        publish(office, 4)
    back = event_of(office, "rollback", "maps", 2, *("--number", 10) * skips)
    laptop.start(peers=[office.start()]).wait_for("complete", version=back["version"])
    chosen = office.folder / ("maps-1" if skips else "maps-2")
    assert snapshot(laptop.out / "maps") == snapshot(chosen)
    assert "the fleet ignored" in run_on(laptop, "status").stdout
    (tmp_path / "roster").write_text("office\nlaptop\n")
    assert not gives_a_go(office, "--roster", tmp_path / "roster")
    wait_until((office.state / "publications/maps.heard").exists)
    assert event_of(office, "rollback", "maps", 2)["unchanged"]
    run_on(office, "fleet", "--wait", "--roster", tmp_path / "roster")


def test_a_stick_brings_such_a_rollback_too(fleet, tmp_path):
    office, laptop, _ = miss_a_fix(fleet, 20270101, 20270108, 20270110)

    def carry():
        run_on(office, "export", tmp_path / "stick")
        run_on(laptop, "import", tmp_path / "stick", "--out", laptop.out)

    publish(office, 4, "--number", 20270115)
    carry()
    assert rolled_back_to(office, 20270108) == 20270108
    carry()
    assert snapshot(laptop.out / "maps") == snapshot(office.folder / "maps-2")


def test_a_routine_publication_of_a_rollbacks_files_signs_nothing(fleet):
    office = fleet.machine()
    good = publish(office, 1)
    publish(office, 2)
    run_on(office, "rollback", "maps", 1)
    assert office.publish(good)["unchanged"]


def test_a_first_number_does_not_pass_a_colleagues_fix_unnoticed(fleet, tmp_path):
    office, laptop, _ = miss_a_fix(fleet)
    roster = tmp_path / "roster"
    roster.write_text("office\nlaptop\n")
    publish(office, 4, "--number", 10)
    laptop.start(peers=[office.start()]).wait_for("complete", version=10)
    assert "the fleet ignored maps v3" in run_on(laptop, "status").stdout
    assert not gives_a_go(office, "--roster", roster)
    wait_until((office.state / "publications/maps.heard").exists)
    publish(office, 4)
    run_on(office, "fleet", "--wait", "--roster", roster)


def test_a_long_run_of_trials_does_not_pass_for_a_second_publisher(fleet):
    office, tester = fleet.machine("office"), fleet.machine("tester")
    publish(office, 1)
    publish(office, 2, "--to", "tester")
    tester.start(peers=[office.start()]).wait_for("complete", version=2)
    tester.stop()
    for night in range(3, 37):
        publish(office, night, "--to", "tester")
    run_on(office, "promote", "maps")
    tester.start(peers=[office]).wait_for("complete", version=36)
    assert "ignored" not in run_on(tester, "status").stdout
    run_on(office, "fleet", "--wait", "--expect", 2)
    assert rolled_back_to(office) == 1


def test_a_version_that_was_heard_of_on_a_full_disk_is_not_passed_over(fleet):
    office, deputy = fleet.machine().start(), fleet.machine()
    with SmallDisk(deputy.state) as disk:
        deputy.launch([*disk.enter, *deputy.command(peers=[office])])
        for edition in (1, 2):
            publish(office, edition)
            deputy.wait_for("complete", version=edition)
        disk.fill()
        publish(office, 3)
        deputy.wait_for_log("v3 is stuck")
        deputy.stop()
        refused = run_on(deputy, "rollback", "maps", "--dry-run", under=disk.enter, code=2)
        assert "a later version than maps v3" in refused.stderr


def test_a_laptop_that_has_installed_such_a_rollback_never_turns_back(fleet, tmp_path):
    office, laptop, _ = miss_a_fix(fleet, 2, 4, 6)
    edited = (laptop.out / "maps").resolve()
    edited.chmod(0o644)
    edited.write_text("this keeps the record of version 6")
    publish(office, 4, "--number", 8)
    run_on(office, "export", tmp_path / "stick")
    run_on(laptop, "import", tmp_path / "stick", "--out", laptop.out)
    assert rolled_back_to(office, 4) == 4
    laptop.start(peers=[office.start()]).wait_for("complete", version=9)
    laptop.stop()
    assert list(laptop.state.glob("versions/*/maps@6"))
    assert laptop.start(peers=[office]).wait_for("complete")["version"] == 9
    (laptop.out / "maps").resolve().unlink()
    wait_until(lambda: len(laptop.events("complete")) > 1)
    assert {event["version"] for event in laptop.events("complete")} == {9}
    assert snapshot(laptop.out / "maps") == snapshot(office.folder / "maps-2")


def test_a_colleague_who_never_had_a_trial_cannot_undo_its_rollback(fleet):
    office = fleet.machine()
    publish(office, 1)
    publish(office, 2, "--to", "tester")
    assert rolled_back_to(office, 1, "--to", "tester") == 1
    deputy = fleet.machine().start(peers=[office.start()])
    deputy.wait_for("complete")
    wait_until(lambda: "v3" in run_on(deputy, "status").stdout)
    assert "no record of what maps had before v3" in run_on(deputy, "rollback", "maps", code=2).stderr
