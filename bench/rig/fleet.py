"""A fleet as classes of like hosts, the time that its links allow each class, and its scenario file."""

import json
import math
from dataclasses import asdict, dataclass, field

from . import Json


@dataclass(frozen=True)
class Link:
    up_mbit: float = math.inf
    down_mbit: float = math.inf
    delay_ms: float = 0
    loss_percent: float = 0
    burst: float = 1
    queue_ms: float = 100

    @property
    def kept(self) -> float:
        return 1 - self.loss_percent / 100


@dataclass(frozen=True)
class Site:
    name: str
    link: Link = Link()  # shared by its hosts, to all other sites
    medium_mbit: float = math.inf


@dataclass(frozen=True)
class Group:
    name: str
    count: int
    site: Site
    link: Link
    jitter_ms: float = 0
    start_s: float = 0


@dataclass
class Fleet:
    """The sources have a site to themselves, with no limit. Events only ever make a link worse."""

    seed: int
    sources: Group
    peers: list[Group]
    mb: float = 1
    events: list[Json] = field(default_factory=list)

    def bound_s(self, served: list[Group]) -> float:
        """The least time in which all of `served` can finish, if the other peers only help."""
        mbit = 8 * self.mb

        def copies(groups: list[Group]) -> float:
            return sum(group.count / group.link.kept for group in groups)

        cuts = [group.start_s + mbit / (group.link.down_mbit * group.link.kept) for group in served]
        cuts.append(mbit / (_uplinks([self.sources]) * max(group.link.kept for group in self.peers)))
        cuts.append(mbit * copies(served) / _uplinks([self.sources, *self.peers]))
        for site in {group.site for group in served}:
            cleanest = max(group.link.kept for group in self.peers if group.site == site)
            cuts.append(mbit / (site.link.down_mbit * site.link.kept * cleanest))
            cuts.append(mbit * copies([group for group in served if group.site == site]) / site.medium_mbit)
        return max(cuts)

    def allowed_s(self, group: Group) -> float:
        """A class's own bound, and time to start: 3 s at a round trip of 100 ms to the sources, 8 s at 600 ms."""
        one_way_ms = self.sources.link.delay_ms + group.site.link.delay_ms + group.link.delay_ms
        return self.bound_s([group]) + 2 + 10 * 2 * one_way_ms / 1000

    def to_toml(self) -> str:
        bound_s = self.bound_s(self.peers)
        tables: list[tuple[str, Json]] = [
            (f"# The bound is {bound_s:.1f} s.", {"name": f"uneven-{self.seed}", "seed": self.seed}),
            ("", {"deadline_s": round(4 * bound_s)}),
            ("\n[bundle]", {"mb": self.mb}),
        ]
        for site in dict.fromkeys(group.site for group in self.peers):
            tables.append(("\n[[site]]", {"name": site.name, **asdict(site.link), "medium_mbit": site.medium_mbit}))
        for group in (self.sources, *self.peers):
            role = "source" if group is self.sources else "peer"
            keys = {"name": group.name, "role": role, "count": group.count, "site": group.site.name}
            keys |= asdict(group.link) | {"jitter_ms": group.jitter_ms, "start_s": group.start_s}
            tables.append(("\n[[group]]", keys))
        tables += [("\n[[event]]", event) for event in self.events]
        return "".join(f"{line}\n" for head, keys in tables for line in (head, *_pairs(keys)) if line)


def _uplinks(groups: list[Group]) -> float:
    return sum(group.count * group.link.up_mbit for group in groups)


def _pairs(keys: Json) -> list[str]:
    """TOML's `key = value`. A scenario says "no limit" by leaving the key out."""
    return [
        f"{key} = " + ("{ " + ", ".join(_pairs(value)) + " }" if isinstance(value, dict) else json.dumps(value))
        for key, value in keys.items()
        if value != math.inf
    ]
