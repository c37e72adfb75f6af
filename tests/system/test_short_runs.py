"""A peer that is told to stop carries on with its check."""

import pytest
from harness import kestrel, write_random
from mounted import mounted

SIZE = 20_000_000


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


def test_a_check_that_could_not_end_is_not_begun_again(installed, barrier, tmp_path):
    source, laptop = installed
    source.stop()
    last, away = laptop.out / "maps/z", tmp_path / "drive/z"
    last.rename(away)
    laptop.start().wait_for("discarded")  # it reads in order
    laptop.stop()
    away.rename(last)
    # To read this file, the peer would open it over ten times.
    with barrier.before("close", (laptop.out / "maps/tiles").resolve(), skip=8):
        laptop.start(env=barrier.env()).wait_for("complete")
    assert (laptop.out / "maps/tiles").read_bytes() == (tmp_path / "tree/tiles").read_bytes()


def test_a_restarted_peer_gets_no_go_until_it_has_read_every_byte(installed, barrier):
    source, laptop = installed
    go = ["fleet", *source.places[:6], "--expect", "2"]
    with barrier.before("close", (laptop.out / "maps/tiles").resolve(), skip=8) as reading:
        laptop.start(peers=[source], env=barrier.env())
        reading.wait()
        kestrel(*go, code=1)
    kestrel(*go, "--wait")
