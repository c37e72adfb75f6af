"""Joins the machines' results into a run's figures."""

import bisect
import math
import subprocess
from collections.abc import Iterable
from dataclasses import dataclass
from operator import itemgetter
from pathlib import Path

from logs import Json


def spread(values: Iterable[float | None], shares: Iterable[float] = (0.5, 0.99, 1)) -> list[float | None]:
    """By default the median, the 99th percentile and the most. None stands for never."""
    ranked = sorted(value for value in values if value is not None)
    picks = [ranked[max(0, math.ceil(share * len(ranked)) - 1)] for share in shares] if ranked else []
    return [round(value, 3) if math.isfinite(value) else None for value in picks]


def total(key: str, group: list[Json]) -> float:
    return float(sum(member.get(key, 0) for member in group))


@dataclass
class Run:
    hosts: list[Json]
    expected: int  # peers, apart from sources
    bound_s: float
    zero: float
    cut_sites: list[str]

    def with_role(self, role: str) -> list[Json]:
        return [peer for host in self.hosts for peer in host["peers"] if peer["role"] == role]

    def seconds(self, peer: Json, key: str = "complete_at") -> float:
        return float(peer.get(key, math.inf) - self.zero)

    def figures(self) -> Json:
        peers, sources, mb = self.with_role("peer"), self.with_role("source"), self.hosts[0]["bytes"] / 1e6
        times = [*map(self.seconds, peers)] + [math.inf] * (self.expected - len(peers))
        exact = sum(peer.get("exact", False) and not peer["faults"] for peer in peers)
        faults = [f"{peer['name']}: {fault}" for peer in peers + sources for fault in peer["faults"]]
        calm = [peer for peer in peers if not peer["restarts"] and peer["site"] not in self.cut_sites]
        received = max(1, total("packets_received", peers))

        def for_each_mb(key: str, unit: float = 1) -> list[float | None]:
            return spread(unit * peer[key] / mb for peer in calm if key in peer)

        return {
            "status": "failed" if faults else "ok" if exact == len(times) else "incomplete",
            "peers": len(times),
            "complete": sum(map(math.isfinite, times)),
            "exact_copies": exact,
            "mb": mb,
            "bound_s": round(self.bound_s, 1),
            "seconds": spread(times),
            "over_bound": spread(seconds / self.bound_s for seconds in times),
            "undisturbed_over_bound": spread(self.seconds(peer) / self.bound_s for peer in calm),
            "launch_late_s": spread(peer["late_s"] for peer in peers),
            "first_data_s": spread(self.seconds(peer, "data_at") for peer in peers),
            "useless_percent": round(100 - 100 * total("packets_innovative", peers) / received, 2),
            "control_percent": round(
                100 * total("control_bytes_sent", peers) / max(1, total("bytes_received", peers)), 2
            ),
            "sent_over_size": for_each_mb("data_bytes_sent", 1e-6),
            "cpu_ms_per_mb": for_each_mb("cpu_s", 1000),
            "written_over_size": for_each_mb("written_mb"),
            "read_over_size": for_each_mb("read_mb"),
            "peak_mb": spread(peer.get("peak_mb") for peer in peers),
            "source_peak_mb": spread(peer.get("peak_mb") for peer in sources),
            "host_busy_percent": spread(host.get("busy_percent") for host in self.hosts),
            "host_ms_per_mb": round(1000 * total("busy_s", self.hosts) / mb / len(times), 2),
            "thin_disks_ms_per_mb": round(1000 * total("disks_cpu_s", self.hosts) / mb / len(times), 2),
            "restarts": round(total("restarts", peers + sources)),
            "discards": round(total("discards", peers + sources)),
            "slowest": [peer["name"] for peer in sorted(peers, key=self.seconds, reverse=True)[:5]],
            "faults": faults[:10],
        }

    def plot(self, path: Path) -> None:
        """Writes an SVG of how far the peers had come, and of the bound."""
        curves, size = [peer["curve"] for peer in self.with_role("peer")], self.hosts[0]["bytes"]
        end = max(curve[-1]["t"] for curve in curves if curve) - self.zero

        def percent(curve: list[Json], seconds: float) -> float:
            after = bisect.bisect(curve, self.zero + seconds, key=itemgetter("t"))
            return float(100 * curve[after - 1]["saved_bytes"] / size) if after else 0

        lines = {"fastest": 1, "median": 0.5, "slowest 1%": 0.01, "slowest": 0}
        moments = [end * step / 100 + 0.01 for step in range(101)]
        rows = [[at, *spread((percent(curve, at) for curve in curves), lines.values())] for at in moments]
        plots = [f"$saved using 1:{n} title '{name}' with lines lw 2" for n, name in enumerate(lines, 2)]
        script = [
            "$saved << END",
            *(" ".join(map(str, row)) for row in rows),
            "END",
            "set terminal svg size 640,360 background 'white'; set key left reverse Left; set grid",
            "set xlabel 'seconds'; set ylabel 'saved, %'; set yrange [0:100]",
            f"plot 100 * x / {self.bound_s} title 'the bound' dt 2 lc 'black', {', '.join(plots)}",
        ]
        path.write_text(subprocess.check_output(["gnuplot"], input="\n".join(script), text=True))
