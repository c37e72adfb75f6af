"""A peer that is told to stop carries on with its check."""

import os
from pathlib import Path

import pytest
from harness import wait_until, write_random
from mounted import mounted

SIZE = 20_000_000


def bytes_read(folder):
    device = folder.stat().st_dev
    return 512 * int(Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()[2])


@pytest.fixture
def installed(fleet, tmp_path):
    """A source, and a stopped laptop with its bundle on a disk whose times can be trusted."""
    write_random(tmp_path / "tree/z", 1000)
    source = fleet.source(write_random(tmp_path / "tree/tiles", SIZE + 1).parent)
    with mounted("ext4", tmp_path / "drive"):
        laptop = fleet.machine()
        laptop.out = tmp_path / "drive/out"
        laptop.start(peers=[source]).wait_for("complete")
        laptop.stop()
        yield source, laptop


def test_a_check_that_could_not_end_is_not_begun_again(installed, tmp_path):
    source, laptop = installed
    source.stop()
    last, away = laptop.out / "maps/z", tmp_path / "drive/z"
    last.rename(away)
    before = bytes_read(laptop.out)
    laptop.start().wait_for("discarded")  # it reads in order
    laptop.stop()
    halfway = bytes_read(laptop.out)
    assert halfway - before > SIZE
    away.rename(last)
    laptop.start().wait_for("complete")
    assert bytes_read(laptop.out) - halfway < SIZE
