"""`export --update` writes a version whole if there is none before it to build on."""

import pytest
from harness import snapshot, wait_until
from operating import publish, run_on


@pytest.mark.parametrize("after_a_withdrawal", [None, 20270103, 20270108])
def test_any_machine_can_import_it(fleet, tmp_path, after_a_withdrawal):
    office, laptop = fleet.machine().start(), fleet.machine()
    files = publish(office, 1, "--number", 20270101)
    if after_a_withdrawal:
        run_on(office, "withdraw", "maps")
        files = publish(office, 2, "--number", after_a_withdrawal)
        wait_until(lambda: not list(office.state.glob("versions/*/maps@20270102")))
    run_on(office, "export", tmp_path / "stick", "--update")
    run_on(laptop, "import", tmp_path / "stick", "--out", laptop.out)
    assert snapshot(laptop.out / "maps") == snapshot(files)
