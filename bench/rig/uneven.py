"""Draws an uneven fleet from a seed, with a bundle that takes a minute or more and a load that one machine carries."""

import math
from dataclasses import replace
from random import Random

from .fleet import Fleet, Group, Link, Site

BOUND_S_MIN = 60
HOSTS_MAX = 150
DISK_MB_MAX = 8000  # every host keeps a copy
LOAD_MBIT_MAX = 3000  # with every class running at its own limit

_OPEN = Site("field")


def generate(seed: int) -> Fleet:
    dice = Random(f"uneven {seed}")
    # The shape is drawn once, so that the limits above do not favour the shapes that fit them most easily.
    camps = [dice.choice(["plain", "plain", "relayed", "radio"]) for _ in range(dice.choice([0, 0, 1, 2, 3]))]
    open_classes = dice.randint(0, 2) if camps else dice.randint(2, 4)
    thin_source, slow_class, late_class = (dice.random() < chance for chance in (0.25, 0.3, 0.3))
    while True:
        peers = [_open_class(dice, f"class{i}", 5, 300, 30) for i in range(open_classes)]
        peers += [_open_class(dice, "slow", 0.5, 5, 6)] if slow_class else []
        peers += [group for i, kind in enumerate(camps) for group in _camp(dice, f"camp{i}", kind)]
        fleet = Fleet(seed, _sources(dice, thin_source), peers)
        if late_class:
            like = dice.choice(peers)
            peers.append(replace(like, name="late", count=math.ceil(like.count / 4)))
        fleet.mb = math.ceil(10 * dice.uniform(1, 1.3) * BOUND_S_MIN / fleet.bound_s(peers)) / 10
        if late_class:
            peers[-1] = replace(peers[-1], start_s=dice.randint(10, 40))
        if _fits(fleet):
            add_events(dice, fleet)
            return fleet


def _fits(fleet: Fleet) -> bool:
    hosts = sum(group.count for group in (fleet.sources, *fleet.peers))
    load_mbit = sum(g.count * 8 * fleet.mb / g.link.kept / fleet.bound_s([replace(g, start_s=0)]) for g in fleet.peers)
    return hosts <= HOSTS_MAX and hosts * fleet.mb <= DISK_MB_MAX and load_mbit <= LOAD_MBIT_MAX


def spread(dice: Random, least: float, most: float) -> float:
    """Each order of magnitude is as likely as the next. Two digits."""
    return float(f"{least * (most / least) ** dice.random():.2g}")


def _far_link(dice: Random, least_mbit: float, most_mbit: float) -> Link:
    down_mbit = spread(dice, least_mbit, most_mbit)
    return Link(
        up_mbit=round(down_mbit * dice.choice([1, 1, 0.5, 0.1]), 3),
        down_mbit=down_mbit,
        delay_ms=dice.choice([5, 25, 25, 60, 150, 290]),
        loss_percent=dice.choice([0, 5, 20, 25, 30, 30, 35]),
        burst=dice.choice([1, 1, 4, 30]),
        queue_ms=spread(dice, 10, 2000),
    )


def _sources(dice: Random, thin: bool) -> Group:
    mbit = spread(dice, 2, 20) if thin else spread(dice, 40, 300)
    link = Link(mbit, mbit, delay_ms=dice.choice([2, 10, 25]), queue_ms=spread(dice, 20, 500))
    return Group("origin", 1 if thin else dice.randint(1, 3), Site("hq"), link)


def _open_class(dice: Random, name: str, least_mbit: float, most_mbit: float, most_hosts: int) -> Group:
    link = _far_link(dice, least_mbit, most_mbit)
    return Group(name, round(spread(dice, 1, most_hosts)), _OPEN, link, jitter_ms=dice.choice([0, 0, 5, 30]))


def _camp(dice: Random, name: str, kind: str) -> list[Group]:
    site = Site(name, _far_link(dice, 2, 100), spread(dice, 20, 300) if kind == "radio" else math.inf)
    mbit = spread(dice, 20, 300)
    local = Link(mbit, mbit, 1.5, dice.choice([0, 0, 5, 20]), queue_ms=spread(dice, 10, 200))
    laptops = Group(f"{name}_laptop", round(spread(dice, 1, 100)), site, local, jitter_ms=dice.choice([0, 0, 3]))
    if kind != "relayed":
        return [laptops]
    relays = Group(f"{name}_relay", dice.randint(1, 3), site, Link(300, 300, 0.5))
    return [relays, replace(laptops, link=replace(local, up_mbit=round(mbit / 10, 2)))]


def add_events(dice: Random, fleet: Fleet) -> None:
    """Rates that fall for a while, and outages. They are short, because the bound allows nothing for them."""
    for _ in range(dice.randint(0, 3)):
        group = dice.choice(fleet.peers)
        whole_site = group.site != _OPEN and dice.random() < 0.5
        link = group.site.link if whole_site else group.link
        event = {"at_s": dice.randint(5, 50), "target": group.site.name if whole_site else group.name}
        event |= {} if whole_site else {"share": dice.choice([0.2, 0.5, 1])}
        if dice.random() < 0.5:
            slower = {"up_mbit": link.up_mbit / 2, "down_mbit": link.down_mbit / 2}
            event |= {"do": "set", "for_s": dice.randint(4, 10), "to": slower}
        elif whole_site:
            event |= {"do": "set", "for_s": dice.randint(1, 4), "to": {"loss_percent": 100}}
        else:
            event |= {"do": "cut", "for_s": dice.randint(1, 4)}
        fleet.events.append(event)
