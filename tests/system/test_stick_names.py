"""Exports are found, and kept apart, whatever else on the stick has a like name."""

import shutil
import subprocess

import pytest
from harness import KESTREL, events_in, kestrel, snapshot, write_random
from test_snapshots import remove_snapshots


def test_exports_never_differ_only_in_letter_case(fleet, tmp_path):
    office, camp, stick = fleet.machine(), fleet.machine(), tmp_path / "stick"
    office.publish(write_random(tmp_path / "v1/a", 1000).parent, "Maps")
    kestrel("export", tmp_path / "first", *office.places[:6])
    kestrel("import", tmp_path / "first", *camp.places)
    kestrel("withdraw", "Maps", *office.places[:6])
    office.publish(tmp_path / "v1", "maps")
    office.publish(write_random(tmp_path / "v2/a", 1000, seed=2).parent, "maps")
    for _ in range(2):
        kestrel("export", stick, *office.places[:6])
        names = [path.name.lower() for path in stick.iterdir()]
        assert len(names) == len(set(names)) == 2
    kestrel("import", stick, *camp.places)
    assert not (camp.out / "Maps").exists()
    assert snapshot(camp.out / "maps") == snapshot(tmp_path / "v2")


def test_a_folder_named_like_a_label_does_not_hide_the_exports(fleet, tmp_path):
    office, camp, stick = fleet.machine(), fleet.machine(), tmp_path / "stick"
    office.publish(write_random(tmp_path / "v1/a", 1000).parent)
    write_random(stick / "head/injuries.txt", 100)
    kestrel("export", stick, *office.places[:6])
    kestrel("import", stick, *camp.places)
    assert snapshot(camp.out / "maps") == snapshot(tmp_path / "v1")


def test_an_imported_withdrawal_is_not_called_complete(fleet, tmp_path):
    office, camp, stick = fleet.machine(), fleet.machine(), tmp_path / "stick"
    office.publish(write_random(tmp_path / "v1/a", 1000).parent)
    kestrel("withdraw", "maps", *office.places[:6])
    kestrel("export", stick, *office.places[:6])
    events = events_in(kestrel("import", stick, *camp.places, "--json").stdout)
    assert events == [{"event": "withdrawn", "name": "maps", "version": 2}]


@pytest.mark.parametrize(("cut_short", "code"), [("maps-v1", 0), ("maps-v3", 1), ("map-v1", 1), ("maps-v1-v1", 1)])
def test_an_export_that_was_cut_short_fails_an_import_unless_a_later_one_replaces_it(fleet, tmp_path, cut_short, code):
    office, camp, stick = fleet.machine(), fleet.machine(), tmp_path / "stick"
    office.publish(write_random(tmp_path / "v2/a", 1000).parent, "maps", "--number", 2)
    kestrel("export", stick, *office.places[:6])
    write_random(stick / f"{cut_short}.kestrel/index", 100)
    assert f"{cut_short}.kestrel" in kestrel("import", stick, *camp.places, code=code).stderr
    assert snapshot(camp.out / "maps") == snapshot(tmp_path / "v2")


@pytest.mark.parametrize("stale_lock", [False, True])
@pytest.mark.parametrize("cut_short", ["maps-v1", "maps-v3", "map-v1"])
def test_an_export_that_has_no_label_is_named_and_kept(fleet, tmp_path, cut_short, stale_lock):
    office, stick = fleet.machine(), tmp_path / "stick"
    office.publish(write_random(tmp_path / "v2/a", 1000).parent, "maps", "--number", 2)
    folder = write_random(stick / f"{cut_short}.kestrel/data0000", 100).parent
    before = snapshot(write_random(folder / "notes", 100).parent)
    if stale_lock:
        (stick / f"{cut_short}.kestrel.lock").touch()
    assert folder.name in kestrel("export", stick, *office.places[:6]).stderr
    assert snapshot(folder) == before
    kestrel("import", stick / "maps-v2.kestrel", *fleet.machine().places)


def test_an_older_export_that_is_still_being_copied_there_is_kept(fleet, tmp_path):
    office, camp, stick = fleet.machine(), fleet.machine(), tmp_path / "stick"
    office.publish(write_random(tmp_path / "v1/a", 1000).parent)
    kestrel("export", tmp_path / "archive", *office.places[:6])
    office.publish(write_random(tmp_path / "v2/a", 1000, seed=2).parent)
    original, copy = tmp_path / "archive/maps-v1.kestrel", stick / "maps-v1.kestrel"
    shutil.copytree(original, copy, ignore=shutil.ignore_patterns("head"))
    assert f'{copy}" is an unfinished export' in kestrel("export", stick, *office.places[:6]).stderr
    shutil.copy(original / "head", copy)
    kestrel("import", copy, *camp.places)
    assert snapshot(camp.out / "maps") == snapshot(tmp_path / "v1")
    kestrel("export", stick, *office.places[:6])


def test_an_export_that_failed_halfway_does_not_fail_the_next(fleet, barrier, tmp_path):
    office, stick = fleet.machine(), tmp_path / "stick"
    office.publish(write_random(tmp_path / "maps/a", 100_000_000).parent, "maps")
    office.publish(write_random(tmp_path / "notes/a", 1000).parent, "notes")
    with (tmp_path / "maps/a").open("r+b") as file:
        file.seek(99_000_000)  # past the first batch
        file.write(b"edited")
    remove_snapshots(office)
    export, data = ["export", stick, *office.places[:6], "--name"], stick / "maps-v1.kestrel/data0000"
    with barrier.after("write", data) as stop:
        killed = subprocess.Popen([KESTREL, *export, "maps"], env=barrier.env())
        stop.wait()
        killed.kill()
        killed.wait()
    for _ in range(2):
        kestrel(*export, "maps", code=1)
    assert data.exists()
    kestrel(*export, "notes")
    assert sorted(path.name for path in stick.glob("notes*/*")) == ["data0000", "head", "index"]
