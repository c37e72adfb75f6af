"""The generator of uneven scenarios, and the bound that judges them."""

import tomllib

import pytest

from rig import crowds, uneven
from rig.fleet import Fleet, Group, Link, Site

FLEETS = [uneven.generate(seed) for seed in range(1, 301)]
ORIGIN = Group("origin", 3, Site("hq"), Link(40, 40))


def test_a_seed_always_gives_the_same_scenario():
    assert uneven.generate(7).to_toml() == FLEETS[6].to_toml() != FLEETS[7].to_toml()


def test_every_scenario_takes_a_minute_and_fits_one_machine():
    for fleet in FLEETS:
        scenario = tomllib.loads(fleet.to_toml())
        hosts = sum(group["count"] for group in scenario["group"])
        assert 60 <= fleet.bound_s(fleet.peers) <= 125
        assert hosts <= uneven.HOSTS_MAX and hosts * scenario["bundle"]["mb"] <= uneven.DISK_MB_MAX
        names = {owner["name"] for owner in scenario["group"] + scenario["site"]}
        assert all(event["target"] in names for event in scenario.get("event", []))


def test_the_seeds_cover_the_range_of_real_fleets():
    groups = [group for fleet in FLEETS for group in fleet.peers]
    rates = [group.link.down_mbit for group in groups]
    queues = [group.link.queue_ms for group in groups]
    assert min(rates) < 0.6 and max(rates) == 300 and min(queues) < 12 and max(queues) > 1800
    assert max(group.count for group in groups) > 90
    assert any(group.link.burst == 30 for group in groups) and any(group.start_s for group in groups)
    assert {event["do"] for fleet in FLEETS for event in fleet.events} == {"set", "cut"}


def test_crowds_cover_every_kind_of_channel_member_and_fault():
    scenarios = [tomllib.loads(crowds.generate(seed).to_toml()) for seed in range(1, 101)]
    assert all(scenario["multicast"] == "site" for scenario in scenarios)
    sites = [site for scenario in scenarios for site in scenario["site"]]
    assert {(site["access_point"], site["dtim_ms"] > 0) for site in sites} == {
        (False, False),
        (True, False),
        (True, True),
    }
    names = {group["name"] for scenario in scenarios for group in scenario["group"]}
    assert names == {"origin", "box", "laptop", "lossy", "late", "weak", "slow"}
    actions = {event["do"] for scenario in scenarios for event in scenario.get("event", [])}
    assert actions == {"kill", "pause", "cut", "set", "publish"}


@pytest.mark.parametrize(
    ("peers", "seconds"),
    [
        (Group("downlink", 4, Site("a"), Link(40, 40, loss_percent=50), start_s=3), 43),
        (Group("sources", 1, Site("a"), Link(1000, 1000)), 800 / 120),
        (Group("uplinks", 40, Site("a"), Link(1, 100)), 200),
        (Group("site", 9, Site("a", Link(1, 10, loss_percent=20)), Link(100, 100, loss_percent=50)), 200),
        (Group("radio", 10, Site("a", medium_mbit=50), Link(100, 100)), 160),
    ],
)
def test_the_bound_is_the_tightest_cut(peers, seconds):
    assert Fleet(1, ORIGIN, [peers], mb=100).bound_s([peers]) == pytest.approx(seconds)


def test_a_slow_class_does_not_excuse_a_fast_one():
    slow, fast = (Group(f"class{mbit}", 1, Site("a"), Link(mbit, mbit, delay_ms=50)) for mbit in (1, 100))
    fleet = Fleet(1, ORIGIN, [slow, fast], mb=100)
    assert (fleet.allowed_s(slow), fleet.allowed_s(fast)) == pytest.approx((803, 11))
