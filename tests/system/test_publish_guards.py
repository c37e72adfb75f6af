"""`publish` is not led to sign too much, too little, or too openly."""

import sqlite3
import subprocess

import pytest
from harness import kestrel, write_random
from mounted import BLIND, another_users_old_file
from test_exclusions import make_files


def refusal(machine, path, *options):
    places = ["--config", "/dev/null", "--fleet", machine.fleet.file, "--key", machine.fleet.key]
    return kestrel("publish", path, "--name", "maps", *places, "--state", machine.state, *options, code=2).stderr


def test_an_output_folder_is_found_though_its_hidden_files_are_left_out(fleet, tmp_path):
    source, machine = fleet.source(write_random(tmp_path / "guide", 1000), name="guide"), fleet.machine()
    machine.out = tmp_path / "data/bundles"
    machine.start(peers=[source]).wait_for("complete")
    assert "holds the output folder" in refusal(machine, tmp_path / "data", "--exclude", ".*")
    write_random(tmp_path / "data/notes", 10)
    assert machine.publish(tmp_path / "data", "maps", "--exclude", "/bundles")["added"] == ["notes"]


@pytest.mark.parametrize(
    ("command", "private"),
    [
        ("chmod 604", True),
        ("setfacl -m u:0:---", True),
        ("setfacl -m g::---,u:0:r", True),
        ("setfacl -m u:0:rw", False),
    ],
)
def test_a_file_that_is_closed_to_anybody_makes_the_bundle_private(fleet, tmp_path, command, private):
    subprocess.run([*command.split(), write_random(tmp_path / "in/patients", 100)], check=True)
    assert fleet.machine().publish(tmp_path / "in")["private"] == private


def test_a_pattern_that_begins_with_the_folders_name_has_one_meaning(fleet, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    make_files(tmp_path, ["app/app/tests/a", "app/app/b", "app/tests/c", "flat/tests/d", "flat/e"])
    assert fleet.machine().publish("app", "app", "--exclude", "app/tests")["added"] == ["app/b", "tests/c"]
    assert fleet.machine().publish("flat", "flat", "--exclude", "flat/tests")["added"] == ["e"]


@pytest.mark.parametrize("files", [1, 40])
def test_small_files_that_are_cut_short_are_not_kept(fleet, tmp_path, files):
    machine = fleet.machine()
    for i in range(files):
        write_random(tmp_path / f"whole/{i}", 40_000 // files, i)
        write_random(tmp_path / f"stubs/{i}", 100, i)
    machine.publish(tmp_path / "whole")
    assert "--allow-shrink" in refusal(machine, tmp_path / "stubs")


def test_old_bytes_are_kept_only_as_often_as_they_were_there(fleet, tmp_path):
    machine, file = fleet.machine(), write_random(tmp_path / "in/atlas", 3_000_000)
    file.write_bytes(file.read_bytes() + bytes(200_000))
    machine.publish(file.parent)
    file.unlink()
    (file.parent / "blank").write_bytes(bytes(3_000_000))
    assert "--allow-shrink" in refusal(machine, file.parent)
    machine.publish(file.parent, "maps", "--allow-shrink")
    (file.parent / "blank").rename(file.parent / "moved")
    assert machine.publish(file.parent)["version"] == 3


@pytest.fixture
def with_cleared_journal(tmp_path):
    folder = write_random(tmp_path / "data/map", 1000).parent
    database = sqlite3.connect(folder / "patients.db")
    database.executescript("pragma journal_mode=persist; create table t(x); insert into t values (1), (2);")
    database.close()
    return folder


def test_the_cleared_journal_of_a_database_that_is_left_out_is_not_signed(fleet, with_cleared_journal):
    assert "has rows of it" in refusal(fleet.machine(), with_cleared_journal, "--exclude", "*.db")


def test_a_cleared_journal_may_be_left_out(fleet, with_cleared_journal):
    office = fleet.machine()
    office.publish(with_cleared_journal, "maps", "--exclude", "*-journal")
    office.start().wait_for("complete")
    office.verify()


def test_what_was_read_is_signed_where_an_idle_writer_cannot_be_seen(fleet, tmp_path):
    """A stated limit: Linux shows a stranger no writer, and this one has not written since the machine started."""
    office = fleet.machine()
    with another_users_old_file(tmp_path / "drive") as tiles, tiles.open("ab", buffering=0) as copying:
        read = tiles.read_bytes()
        kestrel("publish", tiles, "--name", "maps", *office.places[:6], under=BLIND)
        copying.write(b"the rest")
    assert next(office.state.glob("versions/*/snapshot")).read_bytes() == read


def test_what_a_killed_copy_has_left_is_signed(fleet, tmp_path):
    """A stated limit: only its author knows whether a file is finished."""
    office, tiles = fleet.machine(), tmp_path / "tiles"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with subprocess.Popen(["sh", "-c", 'exec 3>"$0"; printf half >&3; echo; read rest', tiles], **pipes) as copier:
        copier.stdout.readline()
        assert "open for writing" in refusal(office, tiles)
        copier.kill()
    assert office.publish(tiles)["total_bytes"] == 4
