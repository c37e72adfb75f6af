"""A small --down among many holders, in the simulator."""

from statistics import median

from harness import expect, known_bug
from simulated import SCENARIOS, simulate

LINK_KBIT = 10_000


def kbit_taken_in(*changes):
    results = simulate(SCENARIOS / "small_down.toml", *changes)
    return LINK_KBIT * median(result["hosts"][-1]["down_use"] for result in results)


def test_down_covers_the_meeting_of_many_holders():
    assert kbit_taken_in("laptop.down_cap_mbit=0.128", "bundle.mb=0.24") <= 1.1 * 128


@known_bug("what many neighbours send when they meet a peer exceeds a very small --down")
def test_a_very_small_down_holds_from_the_start_among_many_holders():
    kbit = kbit_taken_in()
    expect(kbit <= 1.1 * 32, f"it took in {kbit:.0f} kbit/s")
