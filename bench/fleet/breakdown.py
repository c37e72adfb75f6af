"""Says where a run's time went: its phases, what the peers did until 90% were complete, and why the last were last."""

import bisect
import math
import statistics
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from operator import itemgetter

from logs import Json
from summary import Run, spread

HALF_MOST_ALL = (0.5, 0.9, 1)
PHASES = ("launched_at", "heard_at", "data_at", "half_at", "saved_at", "complete_at")
MOMENTS = 50


def value_at(series: list[Json], key: str, moment: float) -> float:
    """Of a count that only grows, between its samples."""
    after = bisect.bisect(series, moment, key=itemgetter("t"))
    if after in (0, len(series)):
        return float(series[-1][key]) if after else 0
    left, right = series[after - 1], series[after]
    return float(left[key] + (right[key] - left[key]) * (moment - left["t"]) / (right["t"] - left["t"]))


def state_at(peer: Json, moment: float) -> str:
    if moment >= peer.get("complete_at", math.inf):
        return "complete"
    if any(begin <= moment < end for begin, end in peer["outages"]):
        return "killed"
    if moment < peer.get("heard_at", math.inf):
        return "waiting to hear of the version"
    if moment < peer.get("data_at", math.inf):
        return "waiting for its first data"
    if moment >= peer.get("saved_at", math.inf):
        return "checking and installing"
    point = peer["curve"][max(0, bisect.bisect(peer["curve"], moment, key=itemgetter("t")) - 1)]
    return f"{point['phase']}, on a cast" if point["on_cast"] else str(point["phase"])


@dataclass
class Breakdown:
    run: Run
    mbit: float

    def phases(self) -> Json:
        peers = self.run.with_role("peer")
        return {key[:-2] + "s": spread((self.run.seconds(it, key) for it in peers), HALF_MOST_ALL) for key in PHASES}

    def shares(self, peers: list[Json], seconds: float) -> Json:
        """Percentages of the first so many seconds, as means over those peers."""
        zero, size = self.run.zero, self.run.hosts[0]["bytes"]

        def percent(series: str, key: str, for_each_second: float = 1) -> float:
            grown = (value_at(it[series], key, zero + seconds) - value_at(it[series], key, zero) for it in peers)
            return round(100 * statistics.fmean(grown) / for_each_second / seconds, 1)

        moments = [zero + seconds * (step + 0.5) / MOMENTS for step in range(MOMENTS)]
        states = Counter(state_at(peer, moment) for peer in peers for moment in moments)
        return {
            "states": {state: round(100 * count / states.total(), 1) for state, count in states.most_common()},
            "downlink_busy": percent("curve", "bytes_received", size / self.run.bound_s),
            "downlink_useful": percent("curve", "saved_bytes", size / self.run.bound_s),
            "sending": percent("curve", "data_bytes_sent", self.mbit * 1e6 / 8),
            "computing": percent("use", "cpu_s"),
            "loop_computing": percent("use", "loop_s"),
            "loop_waiting_for_a_core": percent("use", "queued_s"),
            "disk_busy": percent("use", "disk_s"),
        }

    def portrait(self, peers: list[Json]) -> Json:
        busy = {peer["name"]: host.get("busy_percent") for host in self.run.hosts for peer in host["peers"]}

        def median(value: Callable[[Json], float | None]) -> float | None:
            return next(iter(spread(map(value, peers), [0.5])), None)

        return {
            "peers": len(peers),
            "sites": len({peer["site"] for peer in peers}),
            "restarted": sum(peer["restarts"] > 0 for peer in peers),
            "cut_off": sum(peer["site"] in self.run.cut_sites for peer in peers),
            "median_first_data_s": median(lambda peer: self.run.seconds(peer, "data_at")),
            "median_host_busy_percent": median(lambda peer: busy.get(peer["name"])),
            "median_cpu_s": median(lambda peer: peer.get("cpu_s")),
            "median_useless_percent": median(
                lambda peer: 100 - 100 * int(peer["packets_innovative"]) / max(1, int(peer["packets_received"]))
            ),
        }

    def figures(self) -> Json:
        peers = sorted(self.run.with_role("peer"), key=self.run.seconds)
        most = math.ceil(0.9 * len(peers))
        found = self.phases() | {"first_90_percent": self.portrait(peers[:most])}
        found |= {"last_10_percent": self.portrait(peers[most:])}
        if math.isfinite(seconds := self.run.seconds(peers[most - 1])):
            found["percent_until_90"] = self.shares(peers, seconds)
            if peers[most:]:
                found["the_same_for_the_last_10"] = self.shares(peers[most:], seconds)
        return found
