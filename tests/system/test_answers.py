"""`status`, `verify` and `export` give one true answer, also when the records cannot be written."""

import contextlib
import os
import shutil
import subprocess

import pytest
from harness import kestrel, snapshot, wait_until, write_random
from small_disk import SmallDisk


@pytest.fixture
def small_disk():
    with contextlib.ExitStack() as disks:
        yield lambda folder: disks.enter_context(SmallDisk(folder))


def receive(machine, source, under=()):
    machine.launch([*under, *machine.command("--exit-when-complete", peers=[source])])
    assert machine.wait_for_exit() == 0


def status(machine, under=()):
    return kestrel("status", *machine.places[:6], under=under).stdout


def test_a_publisher_that_cannot_update_its_output_folder_fails_verify_and_exports_the_new_version(
    fleet, tmp_path, small_disk
):
    office, camp = fleet.machine(), fleet.machine()
    disk = small_disk(office.out)
    receive(office, fleet.source(write_random(tmp_path / "v1", 100_000)), disk.enter)
    newer = write_random(tmp_path / "v2", 8_000_000, seed=2)
    office.launch([*disk.enter, *office.command()])
    office.wait_for("complete")
    kestrel("publish", newer, "--name", "maps", *office.places[:6], under=disk.enter)
    office.wait_for_log("more bytes")

    kestrel("verify", *office.places, under=disk.enter, code=1)
    kestrel("export", tmp_path / "stick", *office.places[:6], under=disk.enter)
    kestrel("import", tmp_path / "stick", *camp.places)
    assert snapshot(camp.out / "maps") == snapshot(newer)


def test_verify_fails_on_a_running_publisher_that_cannot_even_record_the_copy(fleet, tmp_path, small_disk):
    office = fleet.machine()
    disk = small_disk(office.state)
    receive(office, fleet.source(write_random(tmp_path / "v1", 100_000)), disk.enter)
    newer = write_random(tmp_path / "v2", 100_000, seed=2)
    kestrel("publish", newer, "--name", "maps", *office.places[:6], under=disk.enter)
    for ledger in disk.folder.glob("versions/*/ledger"):
        os.link(ledger, ledger.with_name("kept"))  # so that replacing it frees nothing
    disk.fill()
    office.launch([*disk.enter, *office.command()])
    office.wait_for_log("v2 is stuck")
    assert snapshot(office.out / "maps") != snapshot(newer)
    kestrel("verify", *office.places, under=disk.enter, code=1)


def test_a_newer_version_that_only_the_running_peer_knows_of_is_shown(fleet, tmp_path, small_disk):
    source, laptop = fleet.source(write_random(tmp_path / "v1", 100_000)), fleet.machine()
    disk = small_disk(laptop.state)
    receive(laptop, source, disk.enter)
    (disk.folder / "stuck").unlink()
    (disk.folder / "stuck").mkdir()  # it can never be written
    laptop.launch([*disk.enter, *laptop.command(peers=[source])])
    laptop.wait_for("complete")
    kestrel("verify", *laptop.places, under=disk.enter)
    counts = os.statvfs(disk.folder)
    no_more_files = f"remount,nr_inodes={counts.f_files - counts.f_ffree}"
    subprocess.run([*disk.enter, "mount", "-o", no_more_files, laptop.state], check=True)
    source.publish(write_random(tmp_path / "v2", 100_000, seed=2))
    laptop.wait_for_log("v2 is stuck")

    wait_until(lambda: "maps v2: incomplete" in status(laptop, disk.enter), "the newer version in status")
    assert "version 2 is incomplete" in kestrel("verify", *laptop.places, under=disk.enter, code=1).stdout


def test_the_room_for_bad_news_is_taken_again_after_a_sparse_copy(fleet, tmp_path):
    laptop, source = fleet.machine(), fleet.source(write_random(tmp_path / "v1", 1000))
    receive(laptop, source)
    stuck = laptop.state / "stuck"
    subprocess.run(["cp", "--sparse=always", stuck, tmp_path / "stuck"], check=True)
    (tmp_path / "stuck").rename(stuck)
    assert stuck.stat().st_blocks * 512 < stuck.stat().st_size
    laptop.start().wait_for("complete")
    assert stuck.stat().st_blocks * 512 >= stuck.stat().st_size


def test_status_in_a_new_fleet_leaves_out_the_old_fleets_bundles(fleet, make_fleet, tmp_path):
    laptop = fleet.machine()
    receive(laptop, fleet.source(write_random(tmp_path / "v1/file", 1000).parent))
    laptop.fleet = make_fleet()
    laptop.start()
    shutil.rmtree((laptop.out / "maps").resolve())
    assert laptop.status() == []
    laptop.stop()
    assert "No bundles yet" in status(laptop)
