"""A fleet as classes of like hosts, the time that its links allow each class, and its scenario file."""

import json
import math
from dataclasses import asdict, dataclass, field

from . import Json

_PACKET_MBIT = 1500 * 8e-6


@dataclass(frozen=True)
class Link:
    up_mbit: float = math.inf
    down_mbit: float = math.inf
    delay_ms: float = 0
    loss_percent: float = 0
    burst: float = 1
    queue_ms: float = 100
    policer: bool = False
    codel: bool = False
    slot_ms: float = 0
    trace: str = ""
    nat: str = ""

    @property
    def kept(self) -> float:
        return 1 - self.loss_percent / 100


@dataclass(frozen=True)
class Site:
    name: str
    link: Link = Link()  # shared by its hosts, to all other sites
    medium_mbit: float = math.inf
    packet_us: float = 0
    multicast_mbit: float = math.inf
    region: "Site | None" = None

    @property
    def path(self) -> list["Site"]:
        """This site, and then the regions that it is in."""
        return [self, *(self.region.path if self.region else [])]

    def airtime_s(self, mbit: float, rate_mbit: float) -> float:
        return mbit / min(rate_mbit, self.medium_mbit) + mbit / _PACKET_MBIT * self.packet_us / 1e6


@dataclass(frozen=True)
class Group:
    name: str
    count: int
    site: Site
    link: Link
    jitter_ms: float = 0
    start_s: float = 0
    wired: bool = False

    @property
    def links(self) -> list[Link]:
        """Its own, and then those that it shares."""
        return [self.link, *(site.link for site in self.site.path)]


@dataclass
class Fleet:
    """The sources have a site to themselves, with no limit. Events only ever make a link worse."""

    seed: int
    sources: Group
    peers: list[Group]
    mb: float = 1
    multicast: bool = False  # inside each site
    events: list[Json] = field(default_factory=list)

    def bound_s(self, served: list[Group]) -> float:
        """The least time in which all of `served` can finish, if the other peers only help."""
        mbit = 8 * self.mb

        def copies(groups: list[Group]) -> float:
            return sum(group.count / group.link.kept for group in groups)

        cuts = [group.start_s + mbit / (group.link.down_mbit * group.link.kept) for group in served]
        cuts.append(mbit / (_uplinks([self.sources]) * max(group.link.kept for group in self.peers)))
        if not self.multicast:
            cuts.append(mbit * copies(served) / _uplinks([self.sources, *self.peers]))
        for site in {group.site for group in served}:
            kept = max(group.link.kept for group in self.peers if group.site == site)
            for level in site.path:
                kept *= level.link.kept
                cuts.append(mbit / (level.link.down_mbit * kept))
            listeners = [group for group in served if group.site == site and not group.wired]
            airtimes = [site.airtime_s(mbit, math.inf) * copies(listeners)]
            if self.multicast and listeners:
                airtimes.append(site.airtime_s(mbit, site.multicast_mbit) / min(g.link.kept for g in listeners))
            cuts.append(min(airtimes))
        return max(cuts)

    @property
    def links(self) -> list[Link]:
        return [link for group in self.peers for link in group.links]

    @property
    def fits_bed(self) -> bool:
        """The link bed has no regions, NATs or made-up traces."""
        return not any(link.nat or link.trace for link in self.links) and not any(g.site.region for g in self.peers)

    def allowed_s(self, group: Group) -> float:
        """A class's own bound, and time to start: 3 s at a round trip of 100 ms to the sources, 8 s at 600 ms."""
        one_way_ms = self.sources.link.delay_ms + sum(link.delay_ms for link in group.links)
        return self.bound_s([group]) + 2 + 10 * 2 * one_way_ms / 1000

    def to_toml(self) -> str:
        bound_s = self.bound_s(self.peers)
        tables: list[tuple[str, Json]] = [
            (f"# The bound is {bound_s:.1f} s.", {"name": f"uneven-{self.seed}", "seed": self.seed}),
            ("", {"deadline_s": round(4 * bound_s), "multicast": self.multicast and "site"}),
            ("\n[bundle]", {"mb": self.mb}),
        ]
        sites = dict.fromkeys(group.site for group in self.peers)
        for region in dict.fromkeys(site.region for site in sites if site.region):
            tables.append(("\n[[region]]", {"name": region.name, **asdict(region.link)}))
        for site in sites:
            keys: Json = {"name": site.name, "region": site.region and site.region.name, **asdict(site.link)}
            keys |= {key: getattr(site, key) for key in ("medium_mbit", "packet_us", "multicast_mbit")}
            tables.append(("\n[[site]]", keys))
        for group in (self.sources, *self.peers):
            role = "source" if group is self.sources else "peer"
            keys = {"name": group.name, "role": role, "count": group.count, "site": group.site.name}
            keys |= asdict(group.link) | {"jitter_ms": group.jitter_ms, "start_s": group.start_s, "wired": group.wired}
            tables.append(("\n[[group]]", keys))
        tables += [("\n[[event]]", event) for event in self.events]
        return "".join(f"{line}\n" for head, keys in tables for line in (head, *_pairs(keys)) if line)


def _uplinks(groups: list[Group]) -> float:
    return sum(group.count * group.link.up_mbit for group in groups)


def _pairs(keys: Json) -> list[str]:
    """TOML's `key = value`. A scenario says "no limit", "none" and "no" by leaving the key out."""
    return [
        f"{key} = " + ("{ " + ", ".join(_pairs(value)) + " }" if isinstance(value, dict) else json.dumps(value))
        for key, value in keys.items()
        if value and value != math.inf
    ]
