"""`export` never changes an export of release 0.1.0. It names it, and says to wipe the stick."""

import os
import shutil

import pytest
from harness import kestrel, snapshot, write_random
from stored_state import HOME, STATES, fleet_at_home, restore

STICK = HOME / "stick"
OLD = STICK / "finished-v1.kestrel"


class Office:
    """It has published the bundle that is on the old stick, and another."""

    def __init__(self, fleet, publisher):
        self.fleet, self.places = fleet, publisher.places[:6]
        restore(STATES / "0.1.0.tar.gz")
        publisher.publish(write_random(HOME / "files/orders/a", 1000).parent, "orders")

    def export(self, name, to=STICK, code=0):
        return kestrel("export", to, *self.places, "--name", name, code=code).stderr

    def imports(self, name):
        newcomer = self.fleet.machine()
        kestrel("import", STICK, *newcomer.places)
        return snapshot(newcomer.out / name) == snapshot(HOME / "files" / name)


@pytest.fixture
def office():
    with fleet_at_home() as (fleet, publisher, _):
        yield Office(fleet, publisher)


@pytest.mark.parametrize("bundle", ["orders", "finished"])
def test_an_old_export_is_named_each_time_and_stays_as_it_is(office, bundle):
    for name in ("data0001", "data0123", "notes/head", "data0000 (copy)"):
        write_random(OLD / name, 100, name)
    before = snapshot(OLD)
    for _ in range(2):
        said = office.export(bundle, code=1)
        assert f'anyone can read "{OLD}"' in said
        assert "wipe the stick" in said
    assert snapshot(OLD) == before
    assert {path.name for path in STICK.iterdir()} == {OLD.name, f"{bundle}-v1.kestrel"}
    assert office.imports("finished")
    assert office.imports(bundle)


def test_nothing_is_written_inside_an_old_export(office):
    before = snapshot(STICK)
    assert "wipe the stick" in office.export("orders", to=OLD, code=1)
    assert snapshot(STICK) == before


@pytest.mark.parametrize("bundle", ["orders", "finished"])
def test_one_whose_label_is_cut_short_is_named_and_kept_too(office, bundle):
    os.truncate(OLD / "head", 50)
    before = snapshot(OLD)
    assert OLD.name in office.export(bundle, code=1)
    assert snapshot(OLD) == before


@pytest.mark.parametrize(
    ("old", "sealed"), [("", ".new"), ("", ".sealed.kestrel"), (".new", ".sealed.kestrel"), (".new", "")]
)
def test_what_a_half_done_sealing_has_left_imports_and_its_old_form_is_named(office, old, sealed):
    """An earlier release wrote a sealed form beside the old one, and swapped the two by three renames."""
    office.export("finished", to=HOME / "other")
    old_form = OLD.rename(f"{OLD}{old}")
    (HOME / "other" / OLD.name).rename(f"{OLD}{sealed}")
    before = snapshot(old_form)
    assert office.imports("finished")
    assert f'anyone can read "{old_form}"' in office.export("finished", code=1)
    assert snapshot(old_form) == before
    assert office.imports("finished")


def test_readable_bytes_without_their_label_fail_no_export(office):
    """A stated limit: nothing tells them from sealed ones."""
    shutil.move(OLD / "data0000", OLD / ".data0000.Xy12Ab")  # as a killed rsync leaves it
    (OLD / "head").unlink()
    before = snapshot(OLD)
    assert "If release 0.1.0 wrote it" in office.export("orders")
    assert snapshot(OLD) == before


def test_a_file_in_a_sealed_exports_folder_is_kept_though_it_is_named_like_a_part(office):
    stick = HOME / "other"
    note = write_random(stick / "orders-v1.kestrel/data0001", 100)
    written = note.read_bytes()
    for _ in range(2):
        office.export("orders", to=stick)
    assert note.read_bytes() == written
