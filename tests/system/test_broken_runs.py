"""Long readings come to an end on a machine whose every run is cut short."""

import math
import uuid
from functools import partial

import pytest
from harness import expect, known_bug, wait_until, write_random
from mounted import mounted
from trees import files_under
from work import withdraw

SIZE = 40_000_000
RUNS = 10


@pytest.fixture
def source(fleet, tmp_path):
    return fleet.source(write_random(tmp_path / "tree/tiles", SIZE + 1).parent)


def ends_in_runs(laptop, barrier, has_ended, opens):
    """Each run follows a reboot, and is killed once it has opened the file that often, as it does for each segment."""
    boot = laptop.folder / "boot"
    booted = ["unshare", "-m", "sh", "-c", f'mount --bind {boot} /proc/sys/kernel/random/boot_id && exec "$@"', "-"]

    def is_over(reading):
        return reading.arrivals or has_ended() or "has been restarted" in laptop.log()

    for _ in range(RUNS):
        boot.write_text(f"{uuid.uuid4()}\n")
        with barrier.before("close", f"{laptop.out}/*tiles", skip=opens) as reading:
            laptop.launch([*booted, *barrier.under(), *laptop.command()])
            wait_until(partial(is_over, reading), "the run's end")
            laptop.kill()
        if has_ended():
            return True
    return False


def expect_an_end_in_short_runs(*words, opens):
    in_short_runs = ends_in_runs(*words, opens)
    assert in_short_runs or ends_in_runs(*words, math.inf)
    expect(in_short_runs, "each run begins again")


@known_bug("only a clean stop saves how far a check has come")
def test_a_check_ends(fleet, source, barrier):
    laptop = fleet.machine()
    with mounted("ext4", laptop.out):
        laptop.start(peers=[source]).wait_for("complete")
        laptop.kill()
        expect_an_end_in_short_runs(laptop, barrier, lambda: laptop.events("complete"), opens=14)  # of about 35


ON_A_SHARE = known_bug("on a share, the reading of a withdrawn file is not carried from one run to the next")


@pytest.mark.parametrize("kind", ["ext4", pytest.param("bindfs", marks=ON_A_SHARE)])
def test_a_withdrawal_ends(fleet, source, barrier, kind):
    def has_gone():
        return not any(path.name.endswith("tiles") for path in files_under(laptop.out))

    laptop = fleet.machine()
    with mounted(kind, laptop.out):
        laptop.start(peers=[source], env=barrier.env()).wait_for("complete")
        with barrier.before("read", f"{laptop.out}/*tiles") as reading:
            withdraw(source)
            wait_until(lambda: reading.arrivals and "withdrawn" in str(laptop.status()), "the withdrawal to begin")
            laptop.kill()
        source.stop()
        expect_an_end_in_short_runs(laptop, barrier, has_gone, opens=30)  # of 50 to 70
