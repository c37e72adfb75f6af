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
class Radio:
    """How a site's medium carries multicast."""

    multicast_mbit: float
    multicast_loss_percent: float = 0
    packet_us: float = 0
    access_point: bool = False
    dtim_ms: float = 0

    @property
    def useful_mbit(self) -> float:
        between_beacons = 128 * 12 / self.dtim_ms if self.dtim_ms else math.inf  # 128 packets of 12 kbit
        return min(self.multicast_mbit, between_beacons) * (1 - self.multicast_loss_percent / 100)


@dataclass(frozen=True)
class Site:
    name: str
    link: Link = Link()  # shared by its hosts, to all other sites
    medium_mbit: float = math.inf
    radio: Radio | None = None
    via: "Site | None" = None  # where its link leads
    labelled: bool = True  # False is for the simulator only

    @property
    def way_out(self) -> list["Site"]:
        return [self, *(self.via.way_out if self.via else [])]


@dataclass(frozen=True)
class Group:
    name: str
    count: int
    site: Site
    link: Link
    jitter_ms: float = 0
    start_s: float = 0
    wired: bool = False
    cpu_percent: float = 0


@dataclass
class Fleet:
    """The sources' site has no limit on its link. Events only ever make a link worse."""

    seed: int
    sources: Group
    peers: list[Group]
    mb: float = 1
    events: list[Json] = field(default_factory=list)

    def bound_s(self, served: list[Group]) -> float:
        """The least time in which all of `served` can finish, if the other peers only help.

        With multicast it is only an estimate, to size a bundle by: a run's result has the true bound.
        """
        mbit = 8 * self.mb

        def copies(groups: list[Group]) -> float:
            return sum(group.count / group.link.kept for group in groups)

        cuts = [group.start_s + mbit / (group.link.down_mbit * group.link.kept) for group in served]
        cuts.append(mbit / (_uplinks([self.sources]) * max(group.link.kept for group in self.peers)))
        cuts.append(mbit * copies(served) / _uplinks([self.sources, *self.peers]))
        for site in (sites := _sites_of(served)):
            cleanest = max(group.link.kept for group in self.peers if site in group.site.way_out)
            cuts.append(mbit / (site.link.down_mbit * site.link.kept * cleanest))
            inner = [other.link for other in sites if other.via == site]
            supply = site.link.down_mbit * site.link.kept + sum(link.up_mbit * link.kept for link in inner)
            supply += _uplinks([group for group in self.peers if group.site == site])
            cuts.append(mbit * sum(1 / link.kept for link in inner) / supply)
            listeners = [group for group in served if group.site == site and not group.wired]
            airtime_s = mbit * copies(listeners) / site.medium_mbit
            if site.radio and listeners:
                airtime_s = min(airtime_s, mbit / site.radio.useful_mbit / min(g.link.kept for g in listeners))
            cuts.append(min((group.start_s for group in listeners), default=0) + airtime_s)
        return max(cuts)

    def allowed_s(self, group: Group) -> float:
        """A class's own bound, and time to start: 3 s at a round trip of 100 ms to the sources, 8 s at 600 ms."""
        one_way_ms = (
            sum(part.link.delay_ms for part in group.site.way_out) + self.sources.link.delay_ms + group.link.delay_ms
        )
        return self.bound_s([group]) + 2 + 10 * 2 * one_way_ms / 1000

    def to_toml(self) -> str:
        bound_s = self.bound_s(self.peers)
        tables: list[tuple[str, Json]] = [
            (f"# The bound is {bound_s:.1f} s.", {"name": f"uneven-{self.seed}", "seed": self.seed}),
            ("", {"deadline_s": round(4 * bound_s)}),
            ("", {"multicast": "site"} if any(group.site.radio for group in self.peers) else {}),
            ("\n[bundle]", {"mb": self.mb}),
        ]
        for site in _sites_of(self.peers):
            place = ({"via": site.via.name} if site.via else {}) | ({} if site.labelled else {"labelled": False})
            medium = {"medium_mbit": site.medium_mbit} | (asdict(site.radio) if site.radio else {})
            tables.append(("\n[[site]]", {"name": site.name, **place, **asdict(site.link), **medium}))
        for group in (self.sources, *self.peers):
            role = "source" if group is self.sources else "peer"
            keys = {"name": group.name, "role": role, "count": group.count, "site": group.site.name}
            keys |= asdict(group.link) | {"jitter_ms": group.jitter_ms, "start_s": group.start_s}
            keys |= {"wired": group.wired, "cpu_percent": group.cpu_percent}
            tables.append(("\n[[group]]", keys))
        tables += [("\n[[event]]", event) for event in self.events]
        return "".join(f"{line}\n" for head, keys in tables for line in (head, *_pairs(keys)) if line)


def _sites_of(groups: list[Group]) -> list[Site]:
    """Theirs and those around them, the outer ones first."""
    return list(dict.fromkeys(site for group in groups for site in reversed(group.site.way_out)))


def _uplinks(groups: list[Group]) -> float:
    return sum(group.count * group.link.up_mbit for group in groups)


def _pairs(keys: Json) -> list[str]:
    """TOML's `key = value`. A scenario says "no limit" by leaving the key out."""
    return [
        f"{key} = " + ("{ " + ", ".join(_pairs(value)) + " }" if isinstance(value, dict) else json.dumps(value))
        for key, value in keys.items()
        if value != math.inf
    ]
