"""A peer's hold on its folders: locks, links and drives."""

import fcntl
import os
import shutil
import struct
import subprocess
from pathlib import Path

import pytest
from harness import kestrel, snapshot, wait_until, write_random, write_tree
from mounted import mounted, run
from small_disk import SmallDisk
from test_field import skip_unless_able_to_mount


def test_a_link_that_is_pointed_elsewhere_ends_completeness_until_a_restart(fleet, tmp_path):
    source, laptop = fleet.source(write_tree(tmp_path / "v1")), fleet.machine()
    (tmp_path / "small").mkdir()
    laptop.out.symlink_to(tmp_path / "small")
    laptop.start(peers=[source]).wait_for("complete")
    (tmp_path / "large").mkdir()
    run("ln", "-sfn", tmp_path / "large", laptop.out)
    laptop.wait_for_log("no longer leads to")
    wait_until(lambda: not laptop.status()[0]["complete"])
    laptop.stop()
    laptop.start(peers=[source]).wait_for("complete")
    assert snapshot(tmp_path / "large/maps") == snapshot(tmp_path / "v1")


def test_an_output_folder_that_was_removed_is_locked_again(fleet, tmp_path):
    source, laptop, second = fleet.source(write_tree(tmp_path / "v1")), fleet.machine(), fleet.machine()
    laptop.start(peers=[source]).wait_for("complete")
    laptop.out.rename(tmp_path / "removed")
    wait_until(lambda: len(laptop.events("complete")) == 2)
    second.out = laptop.out
    assert "another peer is running" in kestrel(*second.command()[1:], code=2).stderr


def test_other_users_can_hold_no_lock_that_matters(fleet, tmp_path):
    source, laptop = fleet.source(write_tree(tmp_path / "v1")), fleet.machine()
    laptop.start(peers=[source]).wait_for("complete")
    laptop.stop()
    locks = [laptop.state / "lock", laptop.out / ".kestrel/lock"]
    for lock in locks:
        lock.chmod(0o644)  # as earlier releases left them
    with (laptop.state / "running").open() as readable_by_all:
        fcntl.flock(readable_by_all, fcntl.LOCK_EX)
        assert not laptop.status()[0]["running"]
        laptop.start()
    assert laptop.status()[0]["running"]
    assert [lock.stat().st_mode & 0o77 for lock in [*locks, source.state / "lock"]] == [0, 0, 0]


def test_an_import_elsewhere_does_not_forget_the_drive(fleet, tmp_path):
    source, laptop = fleet.source(write_tree(tmp_path / "v1")), fleet.machine()
    kestrel("export", tmp_path / "stick", *fleet.source(write_tree(tmp_path / "b"), name="books").places[:6])
    laptop.out = tmp_path / "drive/out"
    with SmallDisk(tmp_path / "drive") as drive:
        laptop.launch([*drive.enter, *laptop.command(peers=[source])])
        laptop.wait_for("complete")
        laptop.stop()
    kestrel("import", tmp_path / "stick", *laptop.places[:6], "--out", tmp_path / "elsewhere")
    laptop.start(peers=[source]).wait_for_log("is not mounted")
    assert not laptop.out.exists()


def test_a_writable_mount_beneath_a_read_only_one_is_filled(fleet, tmp_path):
    skip_unless_able_to_mount()
    (tmp_path / "v1").mkdir()
    for file in range(500):  # too many to sync one by one
        (tmp_path / f"v1/{file}").write_text("x")
    source, laptop, point = fleet.source(tmp_path / "v1"), fleet.machine(), tmp_path / "drive"
    laptop.out = point / "out"
    script = 'mount --bind "$0/out" "$0/out" && mount -o remount,bind,ro "$0" && exec "$@"'
    with mounted("ext4", point):
        laptop.out.mkdir()
        laptop.launch(["unshare", "--mount", "sh", "-c", script, point, *laptop.command(peers=[source])])
        laptop.wait_for("complete")
        laptop.stop()


def test_a_subvolume_is_not_taken_for_the_drive(fleet, tmp_path):
    skip_unless_able_to_mount()
    source, laptop, point = fleet.source(write_tree(tmp_path / "v1")), fleet.machine(), tmp_path / "drive"
    laptop.out = point / "out"
    point.mkdir()
    run("truncate", "-s", "128M", tmp_path / "image")
    run("mkfs.btrfs", "-q", tmp_path / "image")
    script = 'mount -o loop "$0/../image" "$0" && btrfs -q subvolume create "$0/out" && exec "$@"'
    laptop.launch(["unshare", "--mount", "sh", "-c", script, point, *laptop.command(peers=[source])])
    laptop.wait_for("complete")
    laptop.stop()
    with SmallDisk(point) as blank:
        laptop.launch([*blank.enter, *laptop.command(peers=[source])])
        wait_until((blank.folder / "out/maps").exists)


def holds_files_on(process, device):
    def device_of(link):
        try:
            return link.stat().st_dev
        except OSError:
            return None

    return device in map(device_of, Path(f"/proc/{process.pid}/fd").iterdir())


def test_a_drive_that_was_pulled_is_let_go(fleet, tmp_path):
    skip_unless_able_to_mount()
    source, laptop = fleet.source(write_tree(tmp_path / "v1")), fleet.machine()
    laptop.out = tmp_path / "drive/out"
    with mounted("ext4", tmp_path / "drive"):
        laptop.start(peers=[source]).wait_for("complete")
        device = laptop.out.stat().st_dev
        assert holds_files_on(laptop.process, device)
    laptop.wait_for_log("is not mounted")
    wait_until(lambda: not holds_files_on(laptop.process, device), "the last descriptor to be closed")


def test_a_drive_that_is_pulled_while_names_are_made_is_let_go_and_the_next_is_filled(fleet, tmp_path):
    skip_unless_able_to_mount()
    for file in range(6000):
        (tmp_path / f"v1/{file // 3000}").mkdir(parents=True, exist_ok=True)
        (tmp_path / f"v1/{file // 3000}/{file}").touch()
    source, laptop, point = fleet.source(tmp_path / "v1"), fleet.machine(), tmp_path / "drive"
    laptop.out = point / "out"
    with mounted("ext4", point):
        laptop.start(peers=[source])
        while not any(laptop.out.glob(".kestrel/*/0/300")) and not laptop.events("complete"):
            assert laptop.process.poll() is None
        fd = os.open(point, os.O_RDONLY)
        fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, which loses what is not synced
        device = os.fstat(fd).st_dev
        os.close(fd)
    wait_until(lambda: not holds_files_on(laptop.process, device))
    with mounted("tmpfs", point):
        wait_until(lambda: (laptop.out / "maps/1/5999").exists())
        laptop.stop()


def test_a_bundle_that_takes_most_of_an_exfat_drive_arrives(fleet, tmp_path):
    skip_unless_able_to_mount()
    (tmp_path / "v1").mkdir()
    write_random(tmp_path / "v1/map", 48_000_000)
    source, laptop = fleet.source(tmp_path / "v1", "--up", "100mbit"), fleet.machine()
    laptop.out = tmp_path / "drive/out"
    with mounted("exfat", tmp_path / "drive"):
        laptop.start(peers=[source]).wait_for("complete")
        laptop.stop()


def test_an_import_takes_the_room_of_the_download_that_it_replaces(fleet, held, tmp_path):
    (tmp_path / "v1").mkdir()
    write_random(tmp_path / "v1/map", 30_000_000)
    source, laptop = fleet.source(tmp_path / "v1"), fleet.machine()
    laptop.out = tmp_path / "drive/out"
    with SmallDisk(tmp_path / "drive", "36M") as drive:
        laptop.launch([*drive.enter, *laptop.command(peers=[held(source, 15_000_000)])])
        wait_until(lambda: shutil.disk_usage(drive.folder).used > 10_000_000)
        laptop.stop()
        assert not laptop.events("complete")
        (tmp_path / "v2").mkdir()
        write_random(tmp_path / "v2/map", 30_000_000, seed=2)
        source.publish(tmp_path / "v2", "maps", "--allow-shrink")
        source.wait_for("complete", version=2)
        kestrel("export", tmp_path / "stick", *source.places[:6])
        kestrel("import", tmp_path / "stick", *laptop.places, under=drive.enter)
        assert snapshot(drive.folder / "out/maps") == snapshot(tmp_path / "v2")


def test_a_mount_on_the_bundles_name_is_named_before_anything_is_fetched(fleet, tmp_path):
    source, laptop = fleet.source(write_tree(tmp_path / "v1")), fleet.machine()
    laptop.out.mkdir()
    with SmallDisk(laptop.out / "maps") as volume:
        laptop.launch([*volume.enter, *laptop.command(peers=[source])])
        laptop.wait_for_log("is mounted on")
        assert laptop.status()[0]["decoded_bytes"] == 0


@pytest.mark.parametrize("replaced", [False, True])
def test_a_peer_with_its_own_mount_of_the_folder_lets_an_unmounted_drive_go(fleet, tmp_path, replaced):
    source, laptop, point = fleet.source(write_tree(tmp_path / "v1")), fleet.machine(), tmp_path / "disk/drive"
    laptop.out = point / "out"
    with SmallDisk(point.parent) as machine:
        script = 'mount --make-shared "${0%/*}"; mkdir "$0"; mount -t tmpfs none "$0"; mkdir "$0/out"'
        run(*machine.enter, "sh", "-ec", script, point)
        sandbox = ["unshare", "--mount", "--propagation=slave", "sh", "-ec", 'mount --bind "$0" "$0"; exec "$@"']
        laptop.launch([*machine.enter, *sandbox, laptop.out, *laptop.command(peers=[source])])
        laptop.wait_for("complete")
        wait_until(lambda: subprocess.run([*machine.enter, "umount", point], check=False).returncode == 0)
        if replaced:
            run(*machine.enter, "mount", "-t", "tmpfs", "none", point)
        source.publish(write_tree(tmp_path / "v2", seed=2), "maps", "--allow-shrink")
        wait_until(lambda: len(laptop.events("complete")) > 1 or "is not mounted" in laptop.log())
        assert len(laptop.events("complete")) == 1, "version 2 is called complete, on the drive that was unmounted"


def test_a_peer_starts_though_its_drive_has_become_read_only(fleet, tmp_path):
    source = fleet.source(write_tree(tmp_path / "v1"))
    peer = fleet.machine()
    with SmallDisk(tmp_path / "drive", "32M") as drive:
        peer.out = tmp_path / "drive/out"
        command = [*drive.enter, *peer.command(peers=[source], listen="127.0.0.1:0")]
        peer.launch(command)
        peer.wait_for("complete")
        peer.stop()
        subprocess.run([*drive.enter, "mount", "-o", "remount,ro", tmp_path / "drive"], check=True)
        peer.launch(command)
        peer.wait_for_log("Read-only file system")
        assert not peer.events("complete")
        subprocess.run([*drive.enter, "mount", "-o", "remount,rw", tmp_path / "drive"], check=True)
        peer.wait_for("complete")
        assert not peer.events("discarded")
        peer.stop()
