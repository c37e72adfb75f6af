"""Where no lease can be had, `publish` finds the writers that can be found, and says that it cannot find the rest."""

import ctypes
import fcntl
import json
import mmap
import os
import time

import pytest
from harness import kestrel, write_random
from test_publish import NOBODY, as_root

WITHOUT_LEASES = ["setpriv", "--bounding-set=-lease"]
BLIND = ["setpriv", "--bounding-set=-lease,-sys_ptrace"]  # it cannot look into this process either


@pytest.fixture
def stalled(fleet, tmp_path):
    path = write_random(tmp_path / "theirs", 4096)
    os.chown(path, NOBODY, NOBODY)
    os.utime(path, (time.time() - 600,) * 2)
    return path, ["publish", path, "--name", "maps", "--json", *fleet.machine().places[:6]]


@as_root
def test_a_copy_that_stalled_long_ago_is_not_signed(stalled):
    path, command = stalled
    with path.open("ab"):
        assert "open for writing" in kestrel(*command, under=WITHOUT_LEASES, code=2).stderr


@as_root
def test_nor_a_file_that_is_only_mapped(stalled):
    path, command = stalled
    libc = ctypes.CDLL(None)  # Python's own mapping would keep a handle
    libc.mmap.restype = ctypes.c_void_p
    with path.open("r+b") as file:
        address = libc.mmap(None, 4096, mmap.PROT_WRITE, mmap.MAP_SHARED, file.fileno(), ctypes.c_long(0))
    refusal = kestrel(*command, under=WITHOUT_LEASES, code=2).stderr
    libc.munmap(ctypes.c_void_p(address), 4096)
    assert "open for writing" in refusal


@as_root
def test_a_writer_out_of_sight_shows_by_its_lock_and_is_otherwise_said_to_be_unchecked(stalled):
    path, command = stalled
    with path.open("ab") as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        assert "open for writing" in kestrel(*command, under=BLIND, code=2).stderr
        fcntl.lockf(file, fcntl.LOCK_UN)
        done = kestrel(*command, under=BLIND)
    assert "cannot check whether another machine or user is still writing 1 file" in done.stderr
    assert json.loads(done.stdout)["writers_unchecked"] == 1
    assert json.loads(kestrel(*command).stdout)["writers_unchecked"] == 0
