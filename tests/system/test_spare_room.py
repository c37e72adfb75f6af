"""`withdraw` works on a full disk."""

import contextlib
import itertools
import shutil
import subprocess

import pytest
from harness import kestrel, write_random
from operating import run_on
from small_disk import SmallDisk


@pytest.fixture
def office(fleet):
    return fleet.machine()


@pytest.fixture
def disk(office):
    with SmallDisk(office.state) as disk:
        yield disk


@pytest.fixture
def publish(office, disk, tmp_path):
    path = write_random(tmp_path / "v1", 100_000)
    return lambda name: kestrel("publish", path, "--name", name, *office.places[:6], under=disk.enter)


def withdraw_when_full(office, disk, name):
    disk.fill()
    kestrel("withdraw", name, *office.places[:6], under=disk.enter)


def test_every_bundle_can_be_withdrawn_from_a_disk_that_is_kept_full(office, disk, publish):
    names = ["maps", "triage", "forms"]
    for name in names:
        publish(name)
    for name in names:
        withdraw_when_full(office, disk, name)


def test_a_sparse_copy_keeps_the_room(office, disk, publish):
    publish("maps")
    for path in (disk.folder / "publisher").glob("*spare"):
        subprocess.run(["fallocate", "--dig-holes", path], check=True)
    withdraw_when_full(office, disk, "maps")


def test_publishing_the_same_files_sets_the_room_aside(office, disk, publish):
    publish("maps")
    for path in (disk.folder / "publisher").glob("*spare"):
        path.unlink()
    publish("maps")
    withdraw_when_full(office, disk, "maps")


def test_a_peer_sets_aside_the_room_that_an_earlier_release_did_not(office, disk, publish):
    publish("maps")
    (disk.folder / "publisher/maps.spare").unlink()
    shutil.rmtree(disk.folder / "publisher/maps.spare-files", ignore_errors=True)
    office.launch([*disk.enter, *office.command()])
    office.wait_for("complete")
    office.stop()
    withdraw_when_full(office, disk, "maps")


def test_a_bundle_can_be_withdrawn_with_no_inode_free(office, disk, publish):
    subprocess.run([*disk.enter, "mount", "-o", "remount,nr_inodes=200", office.state], check=True)
    publish("maps")
    with contextlib.suppress(OSError):
        for number in itertools.count():
            (disk.folder / f"ballast{number}").touch()
    kestrel("withdraw", "maps", *office.places[:6], under=disk.enter)


def test_the_one_spare_of_an_earlier_release_serves_too(office, disk, publish):
    publish("maps")
    shutil.rmtree(disk.folder / "publisher/maps.spare-files")
    (disk.folder / "publisher/maps.spare").rename(disk.folder / "publisher/_spare")
    withdraw_when_full(office, disk, "maps")


def test_a_small_bundle_is_withdrawn_from_a_full_disk_beside_a_peer(fleet, tmp_path):
    office = fleet.machine()
    with SmallDisk(office.state) as disk:
        run_on(office, "publish", write_random(tmp_path / "v1", 100_000), "--name", "maps", under=disk.enter)
        office.launch([*disk.enter, *office.command()])
        office.address = office.wait_for("listening")["address"]
        laptop = fleet.machine().start(peers=[office])
        laptop.wait_for("complete")
        disk.fill()
        run_on(office, "withdraw", "maps", under=disk.enter)
        laptop.wait_for("withdrawn")
