"""A wider `--only` that a full disk cannot record."""

import subprocess

import pytest
from harness import KESTREL, status_text, wait_until, write_random
from mounted import mounted


@pytest.fixture
def machines(fleet, tmp_path):
    """A stopped office, and a stopped laptop with a full disk, which holds maps and has left out plans."""
    office, laptop, disk = fleet.machine(), fleet.machine(), tmp_path / "disk"
    for name in ("maps", "plans"):
        office.publish(write_random(tmp_path / name, 1000, name), name)
    with mounted("tmpfs", disk):
        laptop.state, laptop.out = disk / "state", disk / "out"
        laptop.start("--only", "maps", peers=[office.start()]).wait_for("complete")
        wait_until(lambda: "plans" in status_text(laptop), "it to hear of plans")
        assert laptop.stop() == office.stop() == 0
        laptop.verify()
        with (disk / "filler").open("wb") as filler:
            subprocess.run(["cat", "/dev/zero"], stdout=filler, stderr=subprocess.DEVNULL, check=False)
        yield office, laptop
        laptop.stop()


def verified(machine):
    return subprocess.run([KESTREL, "verify", *machine.places], capture_output=True, check=False).returncode


def test_verify_fails_once_the_peer_has_tried_what_it_now_wants(machines):
    office, laptop = machines
    laptop.start(peers=[office.start()])
    wait_until(lambda: verified(laptop) == 1, "verify to miss plans")


def test_and_before_that(machines, barrier):
    _, laptop = machines
    # Every start writes the list's two copies. Only a full disk leads to a third write.
    with barrier.before("write", laptop.state / "stuck", skip=2) as recording:
        laptop.launch(laptop.command(), env=barrier.env())
        recording.wait()
        laptop.kill()
    assert verified(laptop) == 1, "verify passed a laptop that lacks plans"
