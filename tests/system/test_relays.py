"""A box that lies between a source and a laptop, by their round trips, is the laptop's relay."""

import signal

import pytest
from harness import snapshot, write_random

FAR = ("--no-lan", "--link-rtt", "80")


@pytest.mark.parametrize("freezes", [False, True])
def test_a_laptop_goes_past_a_relay_that_would_take_an_hour(fleet, tmp_path, freezes):
    bundle = write_random(tmp_path / "maps.bin", 8_000_000)
    source = fleet.source(bundle, *FAR)
    box = fleet.machine().start("--no-lan", "--down", "16kbit", peers=[source])
    box.wait_for("progress")
    laptop = fleet.machine().start(*FAR, peers=[source, box])
    if freezes:
        laptop.wait_for("progress")
        box.process.send_signal(signal.SIGSTOP)
    laptop.wait_for("complete")
    assert snapshot(laptop.out / "maps") == snapshot(bundle)
    assert not box.events("complete")
    box.kill()
