"""Open bugs in the use of links. See README.md.

Real processes show these only on a quiet machine, so the tests run the same peer in the simulator, whose results depend
on nothing but the build and the seed."""

from statistics import median

from harness import expect, known_bug
from simulated import MATRIX, SCENARIOS, simulate


@known_bug("with no cast, a crowd floods its shared channel")
def test_under_a_tenth_of_what_is_sent_overflows_a_channel():
    dropped = max(result["dropped_percent"] for result in simulate(MATRIX / "one_channel.toml", seeds=8))
    expect(dropped < 10, f"{dropped}% of what was sent was dropped")


@known_bug("a peer starves a TCP download on a link with a short queue")
def test_tcp_keeps_a_third_of_a_link_with_a_short_queue():
    link_mbit = 20
    tcp_mbit = median(result["flows_mbit"][0] for result in simulate(SCENARIOS / "beside_tcp.toml"))
    expect(tcp_mbit >= link_mbit / 3, f"TCP got {tcp_mbit} of {link_mbit} Mbit/s")
