"""A stick is safe to lose, and one bad export on it stops only itself."""

import os
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness import KESTREL, kestrel, snapshot, wait_until, write_random, write_tree

NOBODY = 65534


def test_a_finder_reads_nothing_and_another_fleet_cannot_import_it(fleet, make_fleet, tmp_path):
    office = fleet.machine()
    office.publish(write_tree(tmp_path / "tree"))
    assert "read back" in kestrel("export", tmp_path / "stick", *office.places[:6]).stdout
    found = b"".join(path.read_bytes() for path in tmp_path.glob("stick/*/*"))
    assert len(found) > 600_000
    assert b"supplies" not in found
    assert b"north.bin" not in found
    stranger = make_fleet().machine()
    assert "another fleet" in kestrel("import", tmp_path / "stick", *stranger.places, code=2).stderr


def test_outdated_and_cut_short_exports_are_named_and_stop_only_themselves(fleet, tmp_path):
    office, laptop, stick = fleet.machine(), fleet.machine(), tmp_path / "stick"
    for version in (1, 2):
        office.publish(write_random(tmp_path / f"maps{version}", 1000, seed=version))
        kestrel("export", stick, *office.places[:6])
    assert "maps-v1.kestrel" in kestrel("import", stick, *laptop.places).stderr
    assert snapshot(laptop.out / "maps") == snapshot(tmp_path / "maps2")

    office.publish(write_tree(tmp_path / "orders"), "orders")
    kestrel("export", stick, *office.places[:6])
    (stick / "maps-v2.kestrel/head").unlink()
    assert "maps-v2.kestrel" in kestrel("import", stick, *laptop.places, code=1).stderr
    assert snapshot(laptop.out / "orders") == snapshot(tmp_path / "orders")


@pytest.mark.parametrize(("newest", "exported"), [(2, 1), (3, 3)])
def test_an_export_that_updates_overtake_writes_one_whole_version(fleet, tmp_path, newest, exported):
    """The previous tree stays, and the one before it goes."""
    source, laptop, stick = fleet.source(write_random(tmp_path / "v1", 9000)), fleet.machine(), tmp_path / "stick"
    laptop.start(peers=[source]).wait_for("complete")
    first, trace = (laptop.out / "maps").resolve(), tmp_path / "trace"
    trace.touch()
    stopped = [
        "strace",
        "-f",
        "-o",
        trace,
        "-P",
        stick / "maps-v1.kestrel.lock",
        "-e",
        "inject=flock:signal=STOP:when=1",
    ]
    with subprocess.Popen([*stopped, KESTREL, "export", stick, *laptop.places[:6]], start_new_session=True) as export:
        try:
            wait_until(lambda: "stopped by SIGSTOP" in trace.read_text(), "the export to have chosen its version")
            for version in range(2, newest + 1):
                source.publish(write_random(tmp_path / f"v{version}", 8000, seed=version))
                laptop.wait_for("complete", version=version)
            wait_until(lambda: first.exists() == (exported == 1), "the first tree to go")
        finally:
            os.killpg(export.pid, signal.SIGCONT)
    assert export.returncode == 0
    other = fleet.machine()
    kestrel("import", stick, *other.places)
    assert snapshot(other.out / "maps") == snapshot(tmp_path / f"v{exported}")


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_root_imports_from_a_stick_that_the_services_user_may_not_enter(fleet, tmp_path):
    office, laptop = fleet.machine(), fleet.machine()
    office.publish(write_tree(tmp_path / "tree"))
    kestrel("export", tmp_path / "media/stick", *office.places[:6])
    (tmp_path / "media").chmod(0o700)
    with tempfile.TemporaryDirectory() as home:
        laptop.state, laptop.out = Path(home, "state"), Path(home, "out")
        laptop.state.mkdir()
        for folder in (home, laptop.state):
            os.chown(folder, NOBODY, NOBODY)
        kestrel("import", tmp_path / "media/stick", *laptop.places)
        assert snapshot(laptop.out / "maps") == snapshot(tmp_path / "tree")
        assert (laptop.out / "maps").stat().st_uid == NOBODY


def test_an_export_says_that_it_has_made_its_folder(fleet, tmp_path):
    source = fleet.source(write_random(tmp_path / "maps", 1000))
    said = [kestrel("export", tmp_path / "stik", *source.places[:6]).stdout for _ in range(2)]
    assert ["did not exist" in text for text in said] == [True, False]
    point = next(folder for folder in [tmp_path, *tmp_path.parents] if folder.is_mount())
    assert f"which is mounted at {point}. Check" in said[0]
