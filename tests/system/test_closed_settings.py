"""Other users of a machine cannot read the fleet's trust records and settings."""

import os

from harness import WITHOUT_OVERRIDE, wait_until
from operating import run_on


def open_records(machine):
    return [path.name for path in machine.state.glob("trust-*") if path.stat().st_mode & 0o077]


def test_only_their_owner_reads_them_also_after_an_upgrade(fleet):
    office = fleet.machine("office").start()
    run_on(office, "set", "--site", "north", "up=1mbit")
    wait_until(lambda: list(office.state.glob("trust-*.copy")), "the peer to save them")
    office.stop()
    assert not open_records(office)
    for path in office.state.glob("trust-*"):
        path.chmod(0o644)
    office.start().stop()
    assert not open_records(office)


def test_a_command_that_may_not_read_them_does_not_take_them_for_none(fleet):
    office = fleet.machine("office").start()
    run_on(office, "set", "--site", "north", "up=1mbit")
    office.stop()
    for path in office.state.glob("trust-*"):
        os.chown(path, 12345, -1)
    run_on(office, "key", "list", under=WITHOUT_OVERRIDE, code=2)
