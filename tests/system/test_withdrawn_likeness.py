"""Withdrawn files are known without their dates, and with only some of their neighbours."""

import os
import shutil

import pytest
from harness import expect, kestrel, known_bug, snapshot, wait_until, write_random
from test_hidden_writers import WORK, holders
from test_open_leftovers import after_withdrawal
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


def test_an_own_folder_with_one_large_withdrawn_file_stays_and_prevents_a_go(fleet, tmp_path):
    for top in ("v1", "own"):
        write_random(tmp_path / top / "base.map", 2_000_000)
        for number in range(20):
            write_random(tmp_path / top / f"{top}-{number}", 200_000, f"{top} {number}")
    laptop, files = after_withdrawal(fleet, tmp_path / "v1"), snapshot(tmp_path / "own")
    own = (tmp_path / "own").rename(laptop.out / "maps")
    wait_until(lambda: "may hold files" in laptop.log() or not own.exists())
    assert snapshot(own) == files
    laptop.verify(code=1)


def test_an_image_that_shares_only_zeros_is_the_users_own(fleet, tmp_path):
    for top, size in (("v1", 5_000_000), ("own", 8_000_000)):
        os.truncate(write_random(tmp_path / top / "disk.img", 500_000, top), size)
    laptop = after_withdrawal(fleet, tmp_path / "v1")
    laptop.stop()
    own = (tmp_path / "own").rename(laptop.out / "maps")
    laptop.verify()
    laptop.start().wait_for("withdrawn")
    assert own.exists()


def test_the_first_half_of_a_withdrawn_file_stays_and_prevents_a_go(fleet, tmp_path):
    laptop = after_withdrawal(fleet, write_random(tmp_path / "v1/records", 8_000_000).parent)
    os.truncate(write_random(tmp_path / "part/records", 8_000_000), 4_000_000)
    part = (tmp_path / "part").rename(laptop.out / "maps")
    wait_until(lambda: "may hold files" in laptop.log() or not part.exists())
    assert part.exists()
    laptop.verify(code=1)


@pytest.mark.parametrize("missed", [None, 1, 2, 3])
def test_own_files_are_known_after_two_withdrawals_unless_a_version_was_missed(fleet, tmp_path, missed):
    office, laptop = fleet.machine(), fleet.machine()
    for number in range(1, 5):
        office.publish(write_forms(tmp_path / f"v{number}", 10 * number)) if number % 2 else withdraw(office)
        if number != missed:
            kestrel("export", tmp_path / f"stick{number}", *office.places[:6])
            kestrel("import", tmp_path / f"stick{number}", *laptop.places)
    write_random(laptop.out / "maps/mine", 10)
    laptop.verify(code=1 if missed else 0)


def test_an_edited_withdrawn_file_does_not_stay_in_the_former_output_folder_with_a_go(fleet, tmp_path):
    source = fleet.source(write_random(tmp_path / "records", 3_000_000))
    laptop = fleet.machine().start(peers=[source])
    laptop.wait_for("complete")
    laptop.stop()
    copy, laptop.out = laptop.out / "maps", laptop.folder / "new-out"
    copy.chmod(0o644)
    with copy.open("r+b") as file:
        file.write(b"edit" * 300_000)
    withdraw(source)
    kestrel("export", tmp_path / "stick", *source.places[:6])
    kestrel("import", tmp_path / "stick", *laptop.places)
    laptop.start(peers=[source]).wait_for("withdrawn")
    wait_until(lambda: laptop.status()[0]["complete"])
    laptop.verify()
    assert not copy.exists()


@known_bug("an own folder in a former output folder is taken for a withdrawn copy")
def test_an_own_folder_with_one_withdrawn_file_stays_in_the_former_output_folder(fleet, tmp_path):
    for top in ("v1", "own"):
        write_random(tmp_path / top / "base.map", 2_000_000)
        for number in range(20):
            write_random(tmp_path / top / f"{top}-{number}", 200_000, f"{top} {number}")
    source = fleet.source(tmp_path / "v1")
    laptop = fleet.machine().start(peers=[source])
    laptop.wait_for("complete")
    laptop.stop()
    own, laptop.out, files = laptop.out / "maps", laptop.folder / "new-out", snapshot(tmp_path / "own")
    shutil.rmtree(own)
    (tmp_path / "own").rename(own)
    withdraw(source)
    kestrel("export", tmp_path / "stick", *source.places[:6])
    kestrel("import", tmp_path / "stick", *laptop.places)
    laptop.start(peers=[source]).wait_for("withdrawn")
    wait_until(lambda: laptop.status()[0]["complete"])
    expect(own.exists() and snapshot(own) == files, "it has been taken away")
