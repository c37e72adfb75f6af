"""Disks that begin to hang just as a peer stops, or starts again."""

import platform
from contextlib import suppress
from pathlib import Path

import pytest
from harness import expect, known_bug, wait_until
from operating import publish, run_on

SYS_RECVFROM = {"x86_64": "45", "aarch64": "207"}
CALLS = "open read write fsync syncfs stat list rename unlink mkdir"


def holds_main_thread(stop, process):
    """The barrier holds a call by receiving from a socket."""
    with suppress(OSError):
        call = Path(f"/proc/{process.pid}/syscall").read_text().split()[0]
        return bool(stop.arrivals) and call == SYS_RECVFROM[platform.machine()]
    return False


@pytest.fixture
def office(fleet):
    machine = fleet.machine("office")
    publish(machine, 1)
    return machine.start()


@pytest.fixture
def laptop(fleet, office, barrier):
    machine = fleet.machine("laptop").start(peers=[office], env=barrier.env())
    machine.wait_for("complete")
    return machine


@known_bug("a stop uses the state folder with no time limit")
def test_a_hung_state_disk_does_not_hold_up_a_stop(laptop, barrier):
    with barrier.before("unlink", laptop.state / "*") as hang:
        laptop.process.terminate()
        wait_until(lambda: laptop.process.poll() is not None or holds_main_thread(hang, laptop.process), "an outcome")
        expect(laptop.process.poll() is not None, "it waits for the disk")


@known_bug("a peer that starts again claims its output folder with no time limit")
def test_a_share_that_hangs_just_then_does_not_keep_a_relabelled_peer_out(office, laptop, barrier):
    def is_back():
        return len(laptop.events("listening")) == 2

    with barrier.before("flock", laptop.state / "lock") as starting:
        run_on(office, "set", "--machine", "laptop", "site=east")
        starting.wait()
        hang = barrier.before(CALLS, f"{laptop.out}*")
    wait_until(lambda: is_back() or holds_main_thread(hang, laptop.process), "an outcome")
    expect(is_back(), "it waits for the share")
