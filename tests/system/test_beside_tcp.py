"""A peer beside a TCP download, in the simulator."""

from statistics import median

from harness import expect, known_bug
from simulated import SCENARIOS, simulate

LINK_MBIT = 20


def tcp_mbit(*changes):
    return median(result["flows_mbit"][0] for result in simulate(SCENARIOS / "beside_tcp.toml", *changes))


def test_tcp_keeps_a_third_of_a_link_with_a_short_queue():
    assert tcp_mbit() >= LINK_MBIT / 3


@known_bug("a peer starves a TCP download on a link whose queue holds ten packets")
def test_tcp_keeps_a_third_of_a_link_with_next_to_no_queue():
    mbit = tcp_mbit("camp.queue_ms=5")
    expect(mbit >= LINK_MBIT / 3, f"TCP got {mbit} of {LINK_MBIT} Mbit/s")
