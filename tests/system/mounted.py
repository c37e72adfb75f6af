"""File systems on which the kernel knows less of a file's writers, mounted for the length of a test."""

import ctypes
import mmap
import os
import subprocess
from contextlib import contextmanager

from harness import write_random

# Each runs a command of root's that gets no lease on another user's file. The second cannot examine the tests either.
WITHOUT_LEASES = ["setpriv", "--bounding-set=-lease"]
BLIND = ["setpriv", "--bounding-set=-lease,-sys_ptrace"]


def run(*command):
    subprocess.run(list(map(str, command)), check=True, capture_output=True)


@contextmanager
def mounted(kind, point, lower=None):
    """Gives a folder beside `point`, which has what lies beneath the mount."""
    beneath = point.with_name(point.name + "-beneath")
    for folder in (point, beneath):
        folder.mkdir(parents=True, exist_ok=True)
    if kind == "bindfs":
        run("bindfs", beneath, point)
    elif kind == "overlay":
        for layer in ("lower", "upper", "work"):
            (beneath / layer).mkdir()
        layers = (
            f"lowerdir={lower or beneath / 'lower'},upperdir={beneath}/upper,workdir={beneath}/work,redirect_dir=off"
        )
        run("mount", "-t", "overlay", "none", "-o", layers, point)
    elif kind == "tmpfs":
        run("mount", "-t", "tmpfs", "-o", "size=200m", "none", point)
    else:
        image = beneath / "image"
        run("truncate", "-s", "256M" if kind == "btrfs" else "64M", image)
        run(*{"ntfs": ["mkntfs", "-q", "-F", "-f"], "exfat": ["mkfs.exfat"]}.get(kind, [f"mkfs.{kind}", "-q"]), image)
        run("mount", "-t", {"ntfs": "ntfs-3g", "exfat": "exfat-fuse"}.get(kind, kind), "-o", "loop", image, point)
    try:
        yield beneath
    finally:
        run("umount", "--lazy", point)


@contextmanager
def another_users_old_file(point):
    """No call can put back the time of change, so it is set in the image."""
    with mounted("ext4", point) as beneath:
        os.chown(write_random(point / "tiles", 50_000), 12345, -1)
        run("umount", point)
        for time in ("mtime", "ctime"):
            run("debugfs", "-w", "-R", f"set_inode_field tiles {time} 20200101000000", beneath / "image")
        run("mount", "-o", "loop", beneath / "image", point)
        yield point / "tiles"


@contextmanager
def mapped(path):
    """Maps a file for writing and closes it, as C programs do. Gives a function that writes at its start, durably."""
    libc, size = ctypes.CDLL(None), ctypes.c_size_t(path.stat().st_size)
    libc.mmap.restype = ctypes.c_void_p
    fd = os.open(path, os.O_RDWR)
    address = libc.mmap(None, size, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, fd, ctypes.c_long(0))
    os.close(fd)

    def write(data):
        ctypes.string_at(address, 1)  # on tmpfs, a page that is read first is then written without a fault
        ctypes.memmove(address, data, len(data))
        assert libc.msync(ctypes.c_void_p(address), size, 4) == 0

    try:
        yield write
    finally:
        libc.munmap(ctypes.c_void_p(address), size)
