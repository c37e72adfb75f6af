"""Turns one run on the link bed into figures. bench/README.md defines each."""

import math
from dataclasses import dataclass
from itertools import pairwise
from statistics import median

from . import Json
from .runs import Run

Figures = dict[str, float | None]  # None: this run cannot tell

_COUNTERS = ("packets_received", "packets_innovative", "packets_sent", "data_bytes_sent", "bytes_received")


@dataclass(frozen=True)
class Peer:
    host: Json  # the bed's figures
    reports: list[Json]  # its progress events for the newest version

    def processes(self) -> list[Json]:
        """The last report of each process, since counters start again with every restart."""
        ended = [old for old, new in pairwise(self.reports) if _restarted(old, new)]
        return [*ended, self.reports[-1]]

    def total(self, counter: str) -> int:
        return sum(report.get(counter, 0) for report in self.processes())

    def is_timed(self) -> bool:
        ran_once = len(self.processes()) == 1 and "uptime_s" in self.reports[-1]
        return ran_once and self.host["completed_s"] is not None and self.total("packets_innovative") > 0

    def reached_s(self, share: float) -> float:
        """When it had that share of its useful packets, on the bed's clock, interpolating between reports."""
        wanted = share * self.reports[-1]["packets_innovative"]
        points = [(0.0, 0), *((report["uptime_s"], report["packets_innovative"]) for report in self.reports)]
        (t0, n0), (t1, n1) = next(pair for pair in pairwise(points) if pair[1][1] >= wanted)
        began_s = self.host["completed_s"] - self.reports[-1]["uptime_s"]
        return float(began_s + t0 + (t1 - t0) * (wanted - n0) / (n1 - n0))


def figures(run: Run, changed_share: float = 1) -> Figures:
    """`changed_share` is the share of the bundle that a peer lacks at the start."""
    result = run.result
    found: Figures = {"ratio": result["last_over_bound"] or math.inf, "p50_s": result["p50_s"] or math.inf}
    found |= {"last_s": result["last_s"] or math.inf, "bound_s": result["bound_s"], "rss_mb": result["max_rss_mb"]}
    peers = _peers(run)
    received = sum(peer.total("packets_received") for peer in peers)
    if not received:
        return found

    size = peers[0].reports[-1]["total_bytes"] * changed_share
    delivered = sum(peer.host["delivered_bytes"] for peer in peers)
    found["useless"] = 100 * (1 - sum(peer.total("packets_innovative") for peer in peers) / received)
    found["delivered"] = delivered / len(peers) / size
    found["drops"] = _queue_drops(result)
    found["copies"] = _site_copies(result, size)
    found["cpu"] = median(peer.host["cpu_s"] * 1e3 / (size / 1e6) for peer in peers)
    if tails := [100 * (1 - peer.reached_s(0.99) / peer.host["completed_s"]) for peer in peers if peer.is_timed()]:
        found |= {"tail": median(tails), "tail_p99": sorted(tails)[math.ceil(0.99 * len(tails)) - 1]}

    if sent := sum(peer.total("packets_sent") for peer in peers):
        packet_bytes = sum(peer.total("data_bytes_sent") for peer in peers) / sent
        counted = sum(peer.total("bytes_received") for peer in peers)
        found["control"] = 100 * (counted / (received * packet_bytes) - 1)
        found["uncounted"] = 100 * (1 - counted / delivered)
        if result["last_over_bound"]:
            found |= _account(result, max(peers, key=lambda peer: peer.host["completed_s"] or 0), size, packet_bytes)
    return found


def _account(result: Json, last: Peer, size: float, packet_bytes: float) -> Figures:
    """Splits the last peer's time above the bound, in percent of the bound. The parts add up to the whole."""
    useful, data = (last.total(count) * packet_bytes / size for count in ("packets_innovative", "packets_received"))
    parts = {"headers": useful - 1, "useless": data - useful, "control": last.total("bytes_received") / size - data}
    if result["bound_cut"] == "a site's downlink":  # what is wasted inside the site costs its link nothing
        site = next(site for site in result["sites"] if site["name"] == last.host["site"])
        parts |= {"useless": _entered(result, site) / size - useful, "control": 0}
    elif last.is_timed():
        early_s, late_s = last.reached_s(0.1), last.reached_s(0.9)
        tenth_s = (late_s - early_s) / 8
        parts["start"] = (early_s - tenth_s) / result["bound_s"]
        parts["end"] = (last.host["completed_s"] - late_s - tenth_s) / result["bound_s"]
    above = result["last_s"] / result["bound_s"] - 1
    parts["idle"] = above - sum(parts.values())
    return {f"over_{name}": 100 * share for name, share in (parts | {"all": above}).items()}


def _peers(run: Run) -> list[Peer]:
    peers = []
    for host in run.result["hosts"]:
        if host["role"] == "peer" and host["last_progress"]:
            reports = [event for event in run.events[host["name"]] if event["event"] == "progress"]
            peers.append(Peer(host, [r for r in reports if r["version"] == host["last_progress"]["version"]]))
    return peers


def _restarted(old: Json, new: Json) -> bool:
    return any(new.get(key, 0) < old.get(key, 0) for key in ("uptime_s", *_COUNTERS))


def _queue_drops(result: Json) -> float:
    queues = [owner[way] for owner in result["hosts"] + result["sites"] for way in ("up", "down")]
    queues += [site["medium"] for site in result["sites"]]
    dropped = sum(queue["offered_bytes"] - queue["carried_bytes"] for queue in queues)
    return float(100 * dropped / sum(host["up"]["offered_bytes"] for host in result["hosts"]))


def _entered(result: Json, site: Json) -> float:
    """The bytes that crossed a site's link inwards and survived both its loss and its hosts'."""
    hosts = [host for host in result["hosts"] if host["site"] == site["name"]]
    carried = sum(host["down"]["carried_bytes"] for host in hosts)
    return float(site["delivered_bytes"] * sum(host["delivered_bytes"] for host in hosts) / max(carried, 1))


def _site_copies(result: Json, size: float) -> float | None:
    with_source = {host["site"] for host in result["hosts"] if host["role"] == "source"}
    others = [site for site in result["sites"] if site["name"] not in with_source]
    return max((_entered(result, site) / size for site in others), default=None)
