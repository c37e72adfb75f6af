"""A copy does not count as complete while a file that may have been changed is read again."""

import os

import pytest
from databases import tampered
from harness import wait_until, write_random
from test_read_copy import verified_in_fleet

SIZE, EDIT_AT = 100_000_000, 90_000_000


def stop_rereading(barrier, path):
    """Holds whichever thread has read the first part of the file."""
    return barrier.before("close", path.resolve(), skip=3)


def edit(path, forged=False):
    before = path.stat()
    with path.open("r+b") as file:
        file.seek(EDIT_AT)
        file.write(b"edit")
    if forged:
        os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


@pytest.fixture(params=["installed", "published"])
def copy(request, fleet, tmp_path):
    """A machine with a complete copy whose peer is stopped, and the copy's one large file."""
    tiles = write_random(tmp_path / "tree/tiles", SIZE)
    source = fleet.source(tiles.parent)
    source.wait_for("complete")
    machine = source
    if request.param == "installed":
        machine = fleet.machine().start(peers=[source])
        machine.wait_for("complete")
        machine.stop()
        tiles = machine.out / "maps/tiles"
    source.stop()
    return machine, tiles


def assert_incomplete_before_the_edit_is_read(machine, size=SIZE):
    wait_until(lambda: not machine.status()[0]["complete"])
    assert machine.status()[0]["decoded_bytes"] == size
    assert "differs" not in machine.log()


@pytest.mark.parametrize("forged", [False, True])
def test_a_changed_file_does_not_count_as_complete_while_it_is_read_again(copy, barrier, forged):
    machine, tiles = copy
    machine.start(env=barrier.env()).wait_for("complete")  # it has read in order, and begins at the start
    with stop_rereading(barrier, tiles):
        earlier = len(machine.events("progress"))
        edit(tiles, forged)
        assert_incomplete_before_the_edit_is_read(machine)
        wait_until(lambda: any(event["phase"] == "checking files" for event in machine.events("progress")[earlier:]))


def test_nor_does_one_that_was_changed_while_the_peer_was_stopped(copy, barrier):
    machine, tiles = copy
    edit(tiles)
    with stop_rereading(barrier, tiles):
        machine.start(env=barrier.env())
        assert_incomplete_before_the_edit_is_read(machine)


def test_nor_does_one_that_the_previous_version_shares_and_whose_date_was_put_back(fleet, barrier, tmp_path):
    tiles = write_random(tmp_path / "v1/tiles", SIZE)
    source = fleet.source(tiles.parent)
    laptop = fleet.machine().start(peers=[source])
    laptop.wait_for("complete")
    write_random(tiles.with_name("notes"), 1000)
    source.publish(tiles.parent)
    laptop.wait_for("complete", version=2)
    laptop.stop()
    tiles = laptop.out / "maps/tiles"
    assert tiles.stat().st_nlink == 2
    edit(tiles, forged=True)
    with stop_rereading(barrier, tiles):
        laptop.start(env=barrier.env())
        assert_incomplete_before_the_edit_is_read(laptop, SIZE + 1000)


def test_nor_does_a_published_file_that_cannot_be_opened_to_be_read_again(fleet, tmp_path):
    tiles = write_random(tmp_path / "tiles", 500_000)
    office = fleet.source(tiles, "--name", "office", "--http", "0")
    wait_until(lambda: verified_in_fleet(office, "office") == [1])
    with tampered(office, "openat2", "error=EIO"):
        fleet.machine().start(peers=[office])  # its request fails, so the office looks into it
        office.wait_for_log("Input/output error")
        wait_until(lambda: verified_in_fleet(office, "office") == [])
        assert not office.status()[0]["complete"]
    wait_until(lambda: verified_in_fleet(office, "office") == [1])
