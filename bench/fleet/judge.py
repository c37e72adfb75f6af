"""Judges one machine's peers by their events and their files."""

import itertools
import math
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import logs
from content import Content
from logs import Json
from processes import is_running, running_peers, wait_until

COUNTERS = ("packets_received", "packets_innovative", "bytes_received", "data_bytes_sent", "control_bytes_sent")
COSTS = ("cpu_s", "loop_s", "queued_s")
CURVE_POINTS = 100


def thinned(points: list[Json]) -> list[Json]:
    return points[:: -(1 + len(points) // CURVE_POINTS)][::-1]


def wait_for_all(data: Path, version: int, seconds: float) -> bool:
    """Until every running peer has reported that version complete."""
    mark = f'"event":"complete","name":"{logs.BUNDLE}","version":{version},'.encode()
    done: set[int] = set()

    def are_done() -> bool:
        for launch in running_peers(data):
            if launch["pid"] not in done and mark not in logs.events_path(data, launch).read_bytes():
                return False
            done.add(launch["pid"])
        return bool(done)

    return wait_until(are_done, seconds, 0.5 + len(logs.launches(data)) / 300)


def follow(data: Path, runs: list[Json], version: int, kills: dict[int, float]) -> Json:
    """What one peer's events say. After a restart it must claim `complete` again."""
    peer = {key: runs[0][key] for key in ("name", "role", "site", "zero")} | dict.fromkeys(COUNTERS, 0)
    peer |= {"late_s": round(runs[0]["t"] - runs[0]["zero"], 2), "restarts": len(runs) - 1, "discards": 0}
    peer["launched_at"] = round(runs[0]["t"], 2)
    peer["outages"] = [(kills.get(old["pid"], new["t"]), new["t"]) for old, new in itertools.pairwise(runs)]
    saved, faults, curve = 0, [], []
    for launch in runs:
        if launch.get("found_bytes", math.inf) < saved:
            faults.append(f"it had reported {saved} bytes, but {launch['found_bytes']} survived")
        last: Json = {}
        peer.pop("complete_at", None)
        for event in logs.read(logs.events_path(data, launch)):
            now = round(launch["t"] + event.get("uptime_s", 0), 2)
            kind = event["event"] if event.get("version") == version else None
            if kind == "discarded":
                peer["discards"] += 1
                saved -= event["bytes"]
            elif kind == "progress":
                if event["saved_bytes"] < saved:
                    faults.append(f"its saved bytes fell from {saved} to {event['saved_bytes']}")
                saved, last, size = event["saved_bytes"], event, event["total_bytes"]
                marks = {"heard_at": True, "data_at": event["packets_innovative"] > 0}
                marks |= {"half_at": 2 * saved >= size > 0, "saved_at": saved >= size > 0}
                peer = {key: now for key, reached in marks.items() if reached} | peer
                if "complete_at" not in peer:
                    point = {key: event.get(key) for key in ("saved_bytes", "phase", "on_cast", "parents")}
                    counts = {key: peer[key] + event.get(key, 0) for key in ("bytes_received", "data_bytes_sent")}
                    curve.append({"t": now} | point | counts)
            elif kind == "complete" and "complete_at" not in peer:
                peer |= {"complete_at": now, "path": event["path"]}
        peer |= {key: peer[key] + last.get(key, 0) for key in COUNTERS}
    return peer | {"saved_bytes": saved, "faults": faults[:3], "curve": thinned(curve)}


def cost(samples: list[Json], port: int, until: float) -> Json:
    own = [(sample["t"], use) for sample in samples if (use := sample["peers"].get(str(port)))]
    if not own:
        return {"use": []}
    series, before = [], dict.fromkeys(COSTS, 0.0)  # what earlier launches cost
    for (_, old), (t, use) in itertools.pairwise([own[0], *own]):
        if use["loop_s"] < old["loop_s"]:
            before = {key: before[key] + old[key] for key in COSTS}
        series.append({"t": round(t, 1), "disk_s": round(use["disk_s"] - own[0][1]["disk_s"], 2)})
        series[-1] |= {key: round(before[key] + use[key], 2) for key in COSTS}
    at_end: Json = next((use for t, use in own if t >= until), own[-1][1])
    return at_end | {"peak_mb": max(use["peak_mb"] for _, use in own), "use": thinned(series)}


def load(samples: list[Json], begin: float, end: float) -> Json:
    span = [sample for sample in samples if begin <= sample["t"] <= end]
    if len(span) < 2:
        return {}
    spent = {key: round(span[-1][key] - span[0][key], 1) for key in ("busy_s", "stolen_s", "core_s")}
    disks_s = (span[-1]["disks"] or {}).get("cpu_s", 0)
    return spent | {"busy_percent": round(100 * spent["busy_s"] / spent["core_s"], 1), "disks_cpu_s": disks_s}


def compare(data: Path, content: Content, copies: list[Json], summed: int) -> None:
    """Reads every byte. The first so many copies are also read by sha256sum."""
    if summed and copies:
        content.write_sums(data / "sums")

    def check(number: int, peer: Json) -> None:
        words = ["sha256sum", "--check", "--strict", "--quiet", str(data / "sums")]
        peer["exact"] = content.matches(Path(peer["path"])) and (
            number >= summed or subprocess.run(words, cwd=peer["path"], stdout=sys.stderr, check=False).returncode == 0
        )
        if not peer["exact"]:
            peer["faults"].append(f"{peer['path']} is wrong")

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        list(pool.map(check, range(len(copies)), copies))


def judge(data: Path, content: Content, version: int, compares: bool, summed: int, zero: float | None) -> Json:
    samples = logs.read(data / "samples.jsonl")
    killed = {it["pid"]: it["t"] for it in logs.read(data / "kills.jsonl")}
    peers = []
    for port, runs in logs.launches(data).items():
        peer = follow(data, runs, version, killed)
        if any(run["pid"] not in killed and not is_running(data, run["pid"]) for run in runs):
            peer["faults"].append("it ended by itself")
        peers.append(peer | cost(samples, port, peer.get("complete_at", math.inf)))
    fetchers = [peer for peer in peers if peer["role"] == "peer"]
    if compares:
        compare(data, content, [peer for peer in fetchers if "complete_at" in peer], summed)
    end = max((peer.get("complete_at", math.inf) for peer in fetchers), default=0)
    begin = zero or float(min((peer["zero"] for peer in peers), default=0))
    return {"bytes": sum(file.size for file in content.files), "peers": peers} | load(samples, begin, end)
