"""Open bugs in the use of links. See docs/known-issues.md.

Real processes show these only on a quiet machine, so the tests run the same peer in the simulator, whose results depend
on nothing but the build and the seed."""

from statistics import mean, median

import pytest
from harness import expect, known_bug
from simulated import MATRIX, SCENARIOS, cost_of_loss, median_of, simulate


@known_bug("with 30% loss in runs of 64 packets, a laptop takes over 1.5 times as long as with none")
@pytest.mark.parametrize(("scenario", "seeds"), [("thin_bursts", 25), ("long_bursts", 75)])
def test_loss_in_very_long_runs_costs_at_most_half_as_much_time_again(scenario, seeds):
    ratio = cost_of_loss(SCENARIOS / f"{scenario}.toml", "source.burst=64", "laptop.burst=64", seeds=seeds)
    expect(ratio <= 1.5, f"it took {ratio:.3f} times as long")


@known_bug("peers flood short queues, policers, time slots and shared channels")
@pytest.mark.parametrize("scenario", ["short_queue", "policer", "slots", "one_channel"])
def test_under_a_tenth_of_what_is_sent_overflows_a_link(scenario):
    dropped = median_of("dropped_percent", simulate(MATRIX / f"{scenario}.toml"))
    expect(dropped < 10, f"{dropped}% of what was sent was dropped")


@known_bug("a peer starves a TCP download on a link with a short queue")
def test_tcp_keeps_a_third_of_a_link_with_a_short_queue():
    link_mbit = 20
    tcp_mbit = median(result["flows_mbit"][0] for result in simulate(SCENARIOS / "beside_tcp.toml"))
    expect(tcp_mbit >= link_mbit / 3, f"TCP got {tcp_mbit} of {link_mbit} Mbit/s")


@known_bug("what many neighbours send when they meet a peer exceeds a very small --down")
def test_a_very_small_down_holds_from_the_start_among_many_holders():
    link_kbit = 10_000
    kbit = link_kbit * median(result["hosts"][-1]["down_use"] for result in simulate(SCENARIOS / "small_down.toml"))
    expect(kbit <= 1.1 * 32, f"it took in {kbit:.0f} kbit/s")


@known_bug("a peer that is short of processor time takes packets that add nothing")
def test_a_starved_peer_takes_under_2_percent_useless_packets():
    results = simulate(SCENARIOS / "starved.toml")
    useless = mean(host["useless_share"] for result in results for host in result["hosts"][-2:])
    expect(useless < 0.02, f"{useless:.1%} of their packets were useless")
