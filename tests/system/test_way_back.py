"""`kestrel rollback` goes by the signed history, on whichever machine it is run."""

import pytest
from operating import event_of, publish, run_on


def signed(machine, command):
    return event_of(machine, command, "maps")


def test_a_publisher_that_was_off_does_not_go_back_to_what_it_last_knew(fleet):
    office = fleet.machine("office")
    for edition in (1, 2):
        publish(office, edition)
    deputy = fleet.machine("deputy").start(peers=[office.start()])
    deputy.wait_for("complete", version=2)
    office.stop()
    publish(deputy, 3)
    assert signed(deputy, "rollback")["content_of"] == 2
    office.start(peers=[deputy]).wait_for("complete", version=4)
    assert "no record of what maps had before v4" in run_on(office, "rollback", "maps", code=2).stderr


def test_files_that_were_only_packed_in_another_way_are_no_change(fleet, tmp_path):
    office, orders = fleet.machine(), tmp_path / "orders"
    for word in ("good", "evil"):
        orders.write_text(word * 10_000)
        office.publish(orders, "maps", "--no-compress")
    office.publish(orders, "maps", "--priority", 1)
    assert signed(office, "rollback")["content_of"] == 1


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
    signed(office, "rollback")
    [made] = office.state.glob("publisher/maps.past/*/files/maps")
    assert "lies in the state folder" in run_on(office, "publish", made, "--name", "stable", code=2).stderr


def test_numbers_that_are_skipped_leave_no_way_back(fleet):
    office = fleet.machine("office")
    publish(office, 1)
    fleet.machine().start(peers=[office.start()]).wait_for("complete")
    publish(office, 2, "--number", 4)
    assert "no record of what maps had before v4" in run_on(office, "rollback", "maps", code=2).stderr
    publish(office, 3)
    assert signed(office, "rollback")["content_of"] == 4
