"""Draws links inside links from a seed: regions, chains of radios and their mixtures, up to six levels deep."""

import math
from random import Random

from .fleet import Fleet, Group, Link, Site
from .uneven import BOUND_S_MIN, add_events, spread

HOSTS_MAX = 80
COPIES_MB_MAX = 4000


def generate(seed: int) -> Fleet:
    dice = Random(f"nested {seed}")
    # The shape is drawn once, so that the limits above do not favour the shapes that fit them most easily.
    levels, labelled = dice.randint(2, 6), dice.random() < 0.7
    while True:
        sources = Group("origin", dice.randint(1, 3), Site("hq"), Link(200, 200, 1.5))
        tree = _Tree(dice, spread(dice, 4, 40), labelled)
        for i in range(dice.randint(1, 3)):
            tree.grow(f"s{'abc'[i]}", None, levels if i == 0 else dice.randint(1, levels))
        fleet = Fleet(seed, sources, tree.groups)
        fleet.mb = math.ceil(10 * dice.uniform(1, 1.3) * BOUND_S_MIN / fleet.bound_s(fleet.peers)) / 10
        hosts = sum(group.count for group in fleet.peers)
        if hosts <= HOSTS_MAX and hosts * fleet.mb <= COPIES_MB_MAX:
            add_events(dice, fleet)
            return fleet


class _Tree:
    def __init__(self, dice: Random, usual_mbit: float, labelled: bool) -> None:
        self.dice, self.usual_mbit, self.labelled = dice, usual_mbit, labelled
        self.groups: list[Group] = []

    def grow(self, name: str, via: Site | None, levels: int) -> None:
        """Adds a site, and others inside it so that its deepest branch has this many levels."""
        dice = self.dice
        site = Site(name, self._link(outermost=via is None), via=via, labelled=self.labelled)
        if levels > 1 and dice.random() < 0.8:
            self.groups.append(Group(f"{name}_box", 1, site, Link(300, 300, 1)))
        if levels == 1 or dice.random() < 0.4:
            mbit = round(self.usual_mbit * spread(dice, 3, 10))
            local = Link(mbit, mbit, 1.5, dice.choice([0, 5, 10]), queue_ms=spread(dice, 20, 200))
            self.groups.append(Group(f"{name}_laptop", dice.randint(1, 5), site, local, dice.choice([0, 0, 3])))
        for i in range(dice.choice([1, 1, 2, 3, 4]) if levels > 1 else 0):
            self.grow(name + "abcd"[i], site, levels - 1 if i == 0 else dice.randint(1, min(2, levels - 1)))

    def _link(self, outermost: bool) -> Link:
        down_mbit = round(self.usual_mbit * spread(self.dice, 0.7, 2), 1)
        return Link(
            up_mbit=round(down_mbit * self.dice.choice([1, 1, 0.5, 0.2]), 2),
            down_mbit=down_mbit,
            delay_ms=self.dice.choice([10, 25, 60, 290] if outermost else [3, 8, 15, 25, 40]),
            loss_percent=self.dice.choice([5, 20, 25, 30, 35]),
            burst=self.dice.choice([1, 1, 3, 12]),
            queue_ms=spread(self.dice, 30, 600),
        )
