"""Draws an uneven crowd on one shared channel from a seed: late, weak, slow and lossy members, and faults."""

import math
from dataclasses import replace
from random import Random

from . import Json
from .fleet import Fleet, Group, Link, Radio, Site
from .uneven import spread

BOUND_S_MIN = 60
COPIES_MB_MAX = 6000
CORRECTED_COPIES_MB_MAX = 800  # a correction needs real bytes, which the simulator keeps in memory


def generate(seed: int) -> Fleet:
    dice = Random(f"crowd {seed}")
    # The shape is drawn once, so that the limits above do not favour the shapes that fit them most easily.
    way_in = dice.choice(["sources", "sources", "box", "air"])
    kind = dice.choice(["radio", "radio", "radio", "wifi", "dozing"])
    oddities = [name for name in ("lossy", "late", "weak", "slow") if dice.random() < 0.45]
    corrected = dice.random() < 0.2
    while True:
        fleet = _crowd(dice, seed, way_in, kind, oddities)
        copies_mb = fleet.mb * sum(group.count for group in (fleet.sources, *fleet.peers))
        if copies_mb <= (CORRECTED_COPIES_MB_MAX if corrected else COPIES_MB_MAX):
            break
    fleet.events = [_fault(dice, fleet) for _ in range(dice.randint(0, 3))]
    fleet.events += [{"at_s": dice.randint(10, 45), "do": "publish"}] if corrected else []
    return fleet


def _crowd(dice: Random, seed: int, way_in: str, kind: str, oddities: list[str]) -> Fleet:
    site = _channel(dice, kind)
    if way_in != "sources":
        mbit = round(site.medium_mbit * spread(dice, 0.3, 3), 1)
        far = Link(mbit / 4, mbit, dice.choice([20, 60, 290]), dice.choice([0, 5, 25]), queue_ms=spread(dice, 50, 500))
        site = replace(site, link=far)
    link = Link(300, 300, 2, dice.choice([0, 5, 20, 25, 30, 30, 35]), dice.choice([1, 1, 4, 16, 64]))
    laptops = Group("laptop", round(spread(dice, 8, 100)), site, link, jitter_ms=dice.choice([0, 0, 3]))
    peers = [laptops, *(_odd_class(dice, name, laptops) for name in oddities)]
    peers += [Group("box", 1, site, Link(300, 300, 1), wired=True)] if way_in == "box" else []
    home, home_link = (site, link) if way_in == "sources" else (Site("hq"), Link(300, 300, 2))
    fleet = Fleet(seed, Group("origin", dice.randint(1, 3), home, home_link), peers)
    on_time = [group for group in peers if group.start_s == 0]
    fleet.mb = math.ceil(10 * dice.uniform(1, 1.3) * BOUND_S_MIN / fleet.bound_s(on_time)) / 10
    return fleet


def _channel(dice: Random, kind: str) -> Site:
    mbit = spread(dice, 4, 100) if kind == "radio" else spread(dice, 20, 150)
    radio = Radio(multicast_mbit=mbit, packet_us=dice.choice([0, 0, 60]))
    if kind != "radio":
        radio = replace(
            radio,
            multicast_mbit=min(mbit, dice.choice([6, 12, 24, 24])),
            multicast_loss_percent=dice.choice([0, 10]),
            access_point=True,
            dtim_ms=dice.choice([102, 205, 307]) if kind == "dozing" else 0,
        )
    return Site("camp", Link(queue_ms=spread(dice, 20, 300)), mbit, radio)


def _odd_class(dice: Random, name: str, usual: Group) -> Group:
    group = replace(usual, name=name, count=dice.randint(1, math.ceil(usual.count / 5)))
    link = usual.link
    if name == "lossy":
        worse = replace(link, loss_percent=link.loss_percent + dice.randint(5, 30), burst=dice.choice([1, 4, 16]))
        return replace(group, link=worse)
    if name == "late":
        return replace(group, start_s=dice.randint(5, 40))
    if name == "weak":
        return replace(group, cpu_percent=dice.choice([5, 10, 20]))
    assert usual.site.radio
    mbit = round(usual.site.radio.multicast_mbit * dice.uniform(0.3, 0.9), 1)
    return replace(group, link=replace(link, up_mbit=mbit, down_mbit=mbit))


def _fault(dice: Random, fleet: Fleet) -> Json:
    """They are short, because the bound allows nothing for them."""
    group = dice.choice([fleet.sources, fleet.peers[0], *fleet.peers])
    event: Json = {"at_s": dice.randint(5, 50), "for_s": dice.randint(1, 4)}
    action = dice.choice(["kill", "pause", "cut", "fade", "squeeze"])
    if action == "squeeze":
        site = fleet.peers[0].site
        assert site.radio
        halved = {"medium_mbit": site.medium_mbit / 2, "multicast_mbit": site.radio.multicast_mbit / 2}
        return event | {"do": "set", "target": site.name, "to": halved}
    event |= {"target": group.name, "share": dice.choice([0.1, 0.3, 0.5])}
    return event | ({"do": "set", "to": {"loss_percent": 70}} if action == "fade" else {"do": action})
