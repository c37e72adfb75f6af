"""An export to a stick that release 0.1.0 has written loses nothing, and names whatever stays readable."""

import os
import shutil
import subprocess

import pytest
from harness import KESTREL, expect, kestrel, known_bug, snapshot, write_random
from stored_state import HOME, STATES, fleet_at_home, restore

OLD = HOME / "stick/finished-v1.kestrel"


@pytest.fixture
def home():
    """The fleet, and the arguments of an export of another bundle to the old stick."""
    with fleet_at_home() as (fleet, publisher, _):
        restore(STATES / "0.1.0.tar.gz")
        publisher.publish(write_random(HOME / "files/orders/a", 1000).parent, "orders")
        yield fleet, ["export", OLD.parent, *publisher.places[:6], "--name", "orders"]


def export_and_be_killed(export, calls, path):
    kill = ["strace", "-f", "-o", "/dev/null", "-P", path, "-e", f"trace={calls}", "-e", f"inject={calls}:signal=KILL"]
    assert subprocess.run([*kill, KESTREL, *export], capture_output=True, check=False).returncode != 0


def test_sealing_keeps_what_somebody_has_put_in_the_folder(home):
    fleet, export = home
    notes = {path: write_random(OLD / path, 100, path).read_bytes() for path in ("delivered-to.txt", "data/head")}
    plain = (OLD / "data0000").read_bytes()
    kestrel(*export)
    assert (OLD / "data0000").read_bytes()[:100] != plain[:100]
    assert {path: (OLD / path).read_bytes() for path in notes} == notes
    assert sorted(path.name for path in OLD.parent.iterdir()) == [OLD.name, "orders-v1.kestrel"]
    newcomer = fleet.machine()
    kestrel("import", OLD, *newcomer.places)
    assert snapshot(newcomer.out / "finished") == snapshot(HOME / "files/finished")


def test_an_old_form_that_a_kill_has_left_is_named(home):
    _, export = home
    export_and_be_killed(export, "unlink,unlinkat", f"{OLD}.new/data0000")
    said = kestrel(*export, code=1).stderr
    assert f"{OLD.name}.new" in said
    assert "delete the data and index files in it" in said  # since a user's files may be there too


def test_a_sealed_form_that_a_kill_has_left_is_not_named(home):
    _, export = home
    export_and_be_killed(export, "fsync,fdatasync", f"{OLD}.new/data0000")
    OLD.rename(HOME / "elsewhere")
    kestrel(*export)


@pytest.mark.parametrize("length", [0, 50])
def test_one_with_a_damaged_label_is_named(home, length):
    _, export = home
    os.truncate(OLD / "head", length)
    assert OLD.name in kestrel(*export, code=1).stderr


def test_sealing_keeps_both_files_of_one_name(home):
    _, export = home
    export_and_be_killed(export, "fsync,fdatasync", f"{OLD}.new/data0000")
    (OLD / ".DS_Store").write_text("one")
    OLD.with_name(f"{OLD.name}.new").joinpath(".DS_Store").write_text("two")
    kestrel(*export)
    assert sorted(path.read_text() for path in OLD.glob(".DS_Store*")) == ["one", "two"]


@pytest.mark.parametrize("name", [".data0000.Xy12Ab", "data0000 (copy)", "index.partial"])
@pytest.mark.parametrize("bundle", ["orders", "finished"])
def test_a_stray_copy_of_the_old_bytes_is_kept_and_named(home, name, bundle):
    _, export = home
    shutil.copy(OLD / "data0000", OLD / name)
    assert name in kestrel(*export[:-1], bundle, code=1).stderr
    assert (OLD / name).exists()


@pytest.mark.parametrize("name", ["index.html", "._data0000", "data2026", "data20260107"])
def test_a_note_that_is_only_named_like_a_part_is_kept_and_fails_no_export(home, name):
    _, export = home
    (OLD / name).write_text("handed to camp 3")
    kestrel(*export)
    assert (OLD / name).read_text() == "handed to camp 3"


@known_bug("a stray readable copy is named only by the export that seals its folder")
def test_a_stray_copy_is_named_for_as_long_as_it_is_there(home):
    _, export = home
    shutil.copy(OLD / "data0000", OLD / "data0000 (copy)")
    kestrel(*export, code=1)
    again = subprocess.run([KESTREL, *export], capture_output=True, check=False)
    expect(again.returncode == 1, "it exits with 0 beside readable bytes")
