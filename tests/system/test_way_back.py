"""`kestrel rollback` with no version goes by the signed history, on whichever machine it is run."""

import shutil

import pytest
from harness import snapshot, wait_until
from operating import event_of, publish, put_in_touch, run_on


def signed(machine, command, *words):
    return event_of(machine, command, "maps", *words)


def test_a_publisher_that_was_off_does_not_go_back_to_what_it_last_knew(fleet):
    office = fleet.machine("office")
    for edition in (1, 2):
        publish(office, edition)
    deputy = fleet.machine("deputy").start(peers=[office.start()])
    deputy.wait_for("complete", version=2)
    office.stop()
    publish(deputy, 3)
    assert signed(deputy, "rollback", 2)["content_of"] == 2
    office.start(peers=[deputy]).wait_for("complete", version=4)
    assert "no record of what maps had before v4" in run_on(office, "rollback", "maps", code=2).stderr


def test_files_that_were_only_packed_in_another_way_are_no_change(fleet, tmp_path):
    office, orders = fleet.machine(), tmp_path / "orders"
    for word in ("good", "evil"):
        orders.write_text(word * 10_000)
        office.publish(orders, "maps", "--no-compress")
    office.publish(orders, "maps", "--number", 3)
    assert signed(put_in_touch(fleet, office), "rollback")["content_of"] == 1


@pytest.mark.parametrize("trials", [1, 3])
def test_a_second_machine_undoes_a_promotion(fleet, trials):
    office = fleet.machine("office")
    publish(office, 1)
    deputy = fleet.machine("deputy").start(peers=[office.start()])
    deputy.wait_for("complete", version=1)
    for trial in range(trials):
        publish(office, 2 + trial, "--to", "office")
    signed(office, "promote")
    deputy.wait_for("complete", version=1 + trials)
    assert signed(deputy, "rollback")["content_of"] == 1


def test_the_files_that_a_rollback_made_are_not_published_from_the_state_folder(fleet):
    office = fleet.machine()
    for edition in (1, 2):
        publish(office, edition)
    signed(office, "rollback", 1)
    [made] = office.state.glob("publisher/maps.past/*/files/maps")
    assert "lies in the state folder" in run_on(office, "publish", made, "--name", "stable", code=2).stderr


def test_numbers_that_are_skipped_leave_the_choice_to_the_operator(fleet):
    office = fleet.machine("office")
    publish(office, 1)
    fleet.machine().start(peers=[office.start()]).wait_for("complete")
    publish(office, 2, "--number", 4)
    assert "no record of what maps had before v4" in run_on(office, "rollback", "maps", code=2).stderr
    assert signed(office, "rollback", 1, "--dry-run")["content_of"] == 1
    publish(office, 3)
    assert signed(office, "rollback")["content_of"] == 4


def backup_of(fleet, machine):
    restored = fleet.machine()
    shutil.copytree(machine.state, restored.state)
    return restored


def test_so_do_numbers_that_a_restored_publisher_skips(fleet):
    original = fleet.machine("office")
    publish(original, 1)
    office = backup_of(fleet, original)
    fleet.machine().start(peers=[office.start()]).wait_for("complete")
    publish(office, 2, "--number", 4)
    assert "no record of what maps had before v4" in run_on(office, "rollback", "maps", code=2).stderr
    assert signed(office, "rollback", 1, "--dry-run")["content_of"] == 1
    publish(office, 3)
    assert signed(office, "rollback")["content_of"] == 4


@pytest.mark.parametrize("trial", [(), ("--to", "tester")])
def test_a_fleet_that_numbers_by_date_goes_back_on_either_machine(fleet, trial):
    office = fleet.machine("office")
    publish(office, 1, "--number", 20270101)
    deputy = fleet.machine("deputy").start(peers=[office.start()])
    deputy.wait_for("complete")
    publish(office, 2, "--number", 20270108, *trial)
    if trial:
        assert event_of(office, "rollback", "maps", "--dry-run")["content_of"] == 20270101
        signed(office, "promote")
    deputy.wait_for("complete", version=20270108)
    assert event_of(deputy, "rollback", "maps", "--dry-run")["content_of"] == 20270101
    assert signed(office, "rollback")["content_of"] == 20270101


@pytest.mark.parametrize("lost, number", [(None, 2), (2, 10), (20270101, 20270108)])
def test_no_rollback_passes_over_what_the_publisher_overruled_unawares(fleet, lost, number):
    office = fleet.machine("office")
    publish(office, 1)
    deputy = fleet.machine("deputy").start(peers=[office.start()])
    deputy.wait_for("complete")
    office.stop()
    if lost:
        publish(deputy, 2, "--number", lost)
    else:
        signed(deputy, "withdraw")
    publish(office, 3, "--number", number)
    office.start(peers=[deputy])
    wait_until((office.state / "publications/maps.heard").exists)
    reason = "no record" if lost else "a withdrawal leaves no copy"
    assert f"{reason} of what maps had" in run_on(office, "rollback", "maps", code=2).stderr


def test_a_trial_that_missed_a_withdrawal_is_neither_promoted_nor_rolled_back(fleet):
    office = fleet.machine("office")
    publish(office, 1)
    deputy = fleet.machine("deputy").start(peers=[office.start()])
    deputy.wait_for("complete")
    office.stop()
    signed(deputy, "withdraw")
    deputy.wait_for("withdrawn")
    for edition in (2, 3):
        publish(office, edition, "--to", "tester")
    office.start(peers=[deputy]).wait_for("withdrawn")
    assert "has been withdrawn" in run_on(office, "promote", "maps", code=2).stderr
    run_on(office, "rollback", "maps", code=2)


@pytest.mark.parametrize("others", [0, 4])
def test_each_trial_that_a_rollback_ended_comes_back_by_its_number(fleet, others):
    """With more names than one version has room for, that rollback is for all machines."""
    office, *laptops = map(fleet.machine, ("office", "rest", "north", "south"))
    publish(office, 0)
    editions = [publish(office, 1)]
    for edition, name in enumerate(("north", "south"), 2):
        names = [name, *(f"{name * 10}-{other}" for other in range(others))]
        editions.append(publish(office, edition, *(f"--to={name}" for name in names)))
    assert signed(put_in_touch(fleet, office), "rollback")["content_of"] == 2
    run_on(office, "rollback", "maps", code=2)
    for number, name in enumerate(("north", "south"), 3):
        assert signed(office, "rollback", number, "--to", name)["to"] == [name]
    for laptop, edition in zip(laptops, editions, strict=True):
        assert laptop.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
        assert snapshot(laptop.out / "maps") == snapshot(edition)


def test_a_rollback_that_could_not_tell_of_its_success_is_finished_by_its_repeat(fleet):
    office = fleet.machine()
    for edition in (1, 2):
        publish(office, edition)
    run_on(put_in_touch(fleet, office), "rollback", "maps", code=1, under=["sh", "-c", '"$@" >/dev/full', "-"])
    assert signed(office, "rollback")["content_of"] == 1
    assert signed(office, "rollback")["content_of"] == 2


def test_a_trial_that_came_to_nothing_leaves_the_way_back(fleet):
    office = fleet.machine()
    for edition in (1, 2):
        publish(office, edition)
    publish(office, 3, "--to", "tester")
    signed(office, "rollback", 2, "--to", "tester")
    signed(office, "promote")
    [label] = office.state.glob("versions/*/maps@1")
    shutil.rmtree(label.parent)  # as a running peer does
    assert signed(put_in_touch(fleet, office), "rollback")["content_of"] == 1


def test_a_rollbacks_files_stay_while_the_rest_of_the_fleet_needs_them(fleet):
    office = fleet.machine()
    for edition in (1, 2):
        publish(office, edition)
    signed(office, "rollback", 1)
    for kept in office.state.glob("versions/*/snapshot"):
        kept.unlink()
    publish(office, 3, "--to", "tester")
    signed(office, "rollback", 3, "--to", "tester")
    run_on(office, "export", office.folder / "stick")
    fleet.machine().start(peers=[office.start()]).wait_for("complete", version=3)


def test_a_withdrawal_that_fails_leaves_the_way_back(fleet):
    office = fleet.machine()
    for edition in (1, 2):
        publish(office, edition).unlink()
    obstacle = office.state / "publications/maps.next"
    (obstacle / "folder").mkdir(parents=True)
    run_on(office, "withdraw", "maps", code=2)
    shutil.rmtree(obstacle)
    assert signed(put_in_touch(fleet, office), "rollback")["content_of"] == 1


@pytest.mark.parametrize("trials", [1, 2])
def test_what_a_trial_has_kept_outlasts_the_earlier_files(fleet, trials):
    office = fleet.machine()
    first = publish(office, 1)
    [kept] = office.state.glob("versions/*/snapshot")
    kept.unlink()
    for trial in range(trials):
        publish(office, 2 + trial, "--to", "tester")
        first.unlink(missing_ok=True)
    signed(office, "promote")
    assert signed(put_in_touch(fleet, office), "rollback")["content_of"] == 1


@pytest.mark.parametrize("is_of_an_earlier_release", [False, True])
def test_a_restore_that_leaves_unchanged_files_alone_is_noticed(fleet, is_of_an_earlier_release):
    office = fleet.machine()
    publish(office, 1)
    backup = {path: path.read_bytes() for path in office.state.rglob("*") if path.is_file()}
    publish(office, 2)
    [label] = office.state.glob("versions/*/maps@2")
    shutil.rmtree(label.parent)
    for path, content in backup.items():
        if not path.exists() or path.read_bytes() != content:
            path.write_bytes(content)
    if is_of_an_earlier_release:
        (office.state / "publisher/maps.stamp").unlink()
    publish(office, 3, "--number", 10)
    put_in_touch(fleet, office)
    assert "no record of what maps had before v10" in run_on(office, "rollback", "maps", code=2).stderr
