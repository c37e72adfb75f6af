"""Withdrawn files are known without their dates, and with only some of their neighbours."""

import shutil

import pytest
from harness import snapshot, wait_until, write_random
from test_hidden_writers import WORK, holders
from test_versions import withdraw


def write_forms(top, seed=0):
    for number in range(8):
        write_random(top / f"camp{number % 2}/form{number}", 1000, seed + number)
    return top


@pytest.fixture
def laptop(fleet, tmp_path):
    """It has had every version, and has carried out the withdrawal."""
    source = fleet.source(write_forms(tmp_path / "v1"))
    machine = fleet.machine().start(peers=[source])
    machine.wait_for("complete")
    withdraw(source)
    machine.wait_for("withdrawn")
    return machine


@pytest.mark.parametrize("edited", [True, False], ids=["one file edited", "one file missing"])
def test_a_backup_that_differs_in_one_file_is_removed(laptop, tmp_path, edited):
    backup = write_forms(tmp_path / "backup")
    (backup / "camp0/form0").unlink()
    if edited:
        (backup / "camp0/form0").write_bytes(WORK)
    backup.rename(laptop.out / "maps")
    wait_until(lambda: not (laptop.out / "maps").exists(), "the withdrawn files to go again")
    if edited:
        wait_until(lambda: holders(laptop.out / "_aside"), "the edit to be kept")


def test_one_withdrawn_file_among_the_users_own_stays_and_prevents_a_go(laptop, tmp_path):
    own = write_forms(tmp_path / "own", seed=100)
    shutil.copy(tmp_path / "v1/camp1/form3", own / "camp1")
    files = snapshot(own)
    own = own.rename(laptop.out / "maps")
    wait_until(lambda: "may hold files of version 1" in (laptop.status()[0]["problem"] or ""), "status to say why")
    assert not laptop.status()[0]["complete"]
    laptop.verify(code=1)
    assert snapshot(own) == files

    write_random(own / "camp1/form3", 1000, 99)
    wait_until(lambda: laptop.status()[0]["complete"], "files with only the same names and sizes to pass")
    laptop.verify()
    assert snapshot(own).keys() == files.keys()
