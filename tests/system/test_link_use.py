"""How much of a link a peer uses, in the simulator."""

from statistics import mean, median

import pytest
from simulated import MATRIX, SCENARIOS, cost_of_loss, median_of, run_scenario, simulate


def test_a_very_small_up_holds_among_many_holders():
    laptops = [result["hosts"][-1] for result in simulate(SCENARIOS / "small_up.toml")]
    kbit = median(laptop["copies_out"] * 4e6 * 8e-3 / laptop["completed_s"] for laptop in laptops)
    assert kbit <= 1.02 * 16, f"it sent {kbit:.1f} kbit/s"


def test_one_copy_crosses_into_a_site_on_one_channel():
    copies = median_of("site_copies_max", simulate(SCENARIOS / "camp_on_one_channel.toml"))
    assert copies <= 1.5, f"{copies} copies crossed"


def test_thin_uplinks_that_pass_a_probe_at_full_speed_are_not_taken_for_a_channel():
    site = ("camp.medium_mbit=0", "camp.down_mbit=100", "camp.delay_ms=25")
    laptops = ("laptop.count=4", "laptop.up_mbit=0.5", "laptop.down_mbit=5", "laptop.policer=true")
    assert median_of("last_over_bound", simulate(SCENARIOS / "camp_on_one_channel.toml", *site, *laptops)) < 1.5


def test_loss_in_runs_of_16_costs_at_most_half_as_much_time_again_on_a_thin_link():
    assert cost_of_loss(SCENARIOS / "thin_bursts.toml", seeds=75) <= 1.5


def test_a_crowd_does_not_use_up_a_small_cap_with_its_questions():
    [result] = simulate(SCENARIOS / "capped_source.toml", seeds=1)
    assert result["incomplete"] == 0


def test_laptops_with_a_small_cap_are_not_named_as_culprits():
    logs = [run_scenario(SCENARIOS / "capped_laptops.toml", "--log", "--set", f"seed={seed}") for seed in (1, 2, 3)]
    assert all(log.count(": complete") >= 20 for log in logs)
    assert not any("culprit" in log for log in logs)


@pytest.mark.parametrize(("scenario", "seeds"), [("thin_bursts", 25), ("long_bursts", 75)])
def test_loss_in_very_long_runs_costs_at_most_half_as_much_time_again(scenario, seeds):
    ratio = cost_of_loss(SCENARIOS / f"{scenario}.toml", "source.burst=64", "laptop.burst=64", seeds=seeds)
    assert ratio <= 1.5, f"it took {ratio:.3f} times as long"


@pytest.mark.parametrize("scenario", ["short_queue", "slots"])
def test_under_a_tenth_of_what_is_sent_overflows_a_link(scenario):
    dropped = median_of("dropped_percent", simulate(MATRIX / f"{scenario}.toml"))
    assert dropped < 10, f"{dropped}% of what was sent was dropped"


def test_a_starved_peer_takes_under_2_percent_useless_packets():
    results = simulate(SCENARIOS / "starved.toml")
    useless = mean(host["useless_share"] for result in results for host in result["hosts"][-2:])
    assert useless < 0.02, f"{useless:.1%} of their packets were useless"
