"""What the new key signs first displaces all that the old one did, whatever the numbers."""

from operating import event_of, publish, run_on


def test_a_withdrawal_is_signed_anew(fleet, tmp_path):
    office, key = fleet.machine().start(), tmp_path / "new.key"
    publish(office, 1)
    run_on(office, "withdraw", "maps")
    run_on(office, "key", "replace", key)
    assert not event_of(office, "withdraw", "maps", "--key", key)["unchanged"]
    assert event_of(office, "withdraw", "maps", "--key", key)["unchanged"]


def test_an_empty_folder_is_refused_even_as_version_1(fleet, tmp_path):
    office, key, empty = fleet.machine().start(), tmp_path / "new.key", tmp_path / "unmounted"
    empty.mkdir()
    run_on(office, "key", "replace", key)
    assert "holds no files" in run_on(office, "publish", empty, "--name", "maps", "--key", key, code=2).stderr
