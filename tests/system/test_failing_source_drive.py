"""A snapshot outlasts the drive that a version was published from."""

import fcntl
import os
import struct

from harness import snapshot, write_tree
from test_tight_disks import volume

EXT4_IOC_SHUTDOWN = 0x8004587D


def test_a_laptop_gets_the_version_though_that_drive_gives_only_errors(fleet, tmp_path):
    with volume(drive := tmp_path / "drive", 30, "ext4"):
        signed = snapshot(tree := write_tree(drive / "tree"))
        office = fleet.source(tree)
        fcntl.ioctl(handle := os.open(drive, os.O_RDONLY), EXT4_IOC_SHUTDOWN, struct.pack("I", 1))
        os.close(handle)
        laptop = fleet.machine().start(peers=[office])
        laptop.wait_for("complete")
        assert snapshot(laptop.out / "maps") == signed
        office.stop()
