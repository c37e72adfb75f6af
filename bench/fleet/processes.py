"""Starts, watches and ends the processes of a run, which outlive the command that started them."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Callable, Sequence
from pathlib import Path

import logs
from logs import Json

TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def wait_until(condition: Callable[[], bool], seconds: float, every_s: float = 0.1) -> bool:
    deadline = time.time() + seconds
    while not (met := condition()) and time.time() < deadline:
        time.sleep(every_s)
    return met


def is_running(data: Path, pid: int) -> bool:
    """A process id alone may have been used again, but each of the run's commands names its folder."""
    try:
        return bytes(data) in Path(f"/proc/{pid}/cmdline").read_bytes()
    except OSError:
        return False


def running_peers(data: Path) -> list[Json]:
    return [runs[-1] for runs in logs.launches(data).values() if is_running(data, runs[-1]["pid"])]


def services(data: Path, *kinds: str) -> list[int]:
    return [service["pid"] for service in logs.read(data / "services.jsonl") if service["kind"] in kinds]


def as_user(launch: Json) -> Json:
    user = {"user": launch["uid"], "group": launch["uid"], "extra_groups": []} if launch["uid"] else {}
    return user | {"env": {"PATH": os.environ["PATH"], "HOME": launch["home"]}}


def detach(words: Sequence[object], out: Path, errors: Path, options: Json) -> int:
    with out.open("a") as stdout, errors.open("a") as stderr:
        streams: Json = {"stdin": subprocess.DEVNULL, "stdout": stdout, "stderr": stderr}
        return subprocess.Popen([*map(str, words)], start_new_session=True, **streams, **options).pid


def start_service(data: Path, kind: str, words: Sequence[object]) -> None:
    log = data / f"{kind}.log"
    logs.append(data / "services.jsonl", {"kind": kind, "pid": detach(words, log, log, {})})


def hurry() -> None:
    """Or the first peers would delay the launch of the last. They do not inherit it."""
    if os.geteuid() == 0:
        os.nice(-15)


def start_peer(data: Path, launch: Json) -> None:
    plain = ["nice", f"-n{-os.nice(0)}"] if os.nice(0) < 0 else []
    errors = data / "logs" / f"{launch['port']}.stderr"
    pid = detach(
        plain + launch.get("enter", []) + launch["words"], logs.events_path(data, launch), errors, as_user(launch)
    )
    logs.append(data / "launches.jsonl", launch | {"pid": pid, "t": time.time()})


def restart_peer(data: Path, last: Json) -> None:
    """Notes first what has survived, since new data would soon hide a loss."""
    words = [last["words"][0], "status", "--json", "--state", Path(last["home"], "state")]
    lines = subprocess.run(words, stdout=subprocess.PIPE, check=False, **as_user(last)).stdout.splitlines()
    found = max((json.loads(line).get("saved_bytes", 0) for line in lines), default=0)
    start_peer(data, last | {"run": last["run"] + 1, "found_bytes": found})


def kill(data: Path, pids: Sequence[int]) -> None:
    for pid in pids:
        if is_running(data, pid):
            logs.append(data / "kills.jsonl", {"pid": pid, "t": time.time()})
            os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not any(is_running(data, pid) for pid in pids), 30)


def disk_seconds(folder: str) -> float:
    """For how long its disk has had a request under way."""
    device = os.stat(folder).st_dev
    stat = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    return int(stat.read_text().split()[9]) / 1000 if stat.exists() else 0


def usage(pid: int, home: str = "/") -> Json | None:
    try:
        running_ns, queued_ns = map(int, Path(f"/proc/{pid}/schedstat").read_text().split()[:2])
        stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        text = Path(f"/proc/{pid}/status").read_text() + Path(f"/proc/{pid}/io").read_text()
        values = {key: value.split() for key, _, value in (line.partition(":") for line in text.splitlines())}
        return {
            "cpu_s": (int(stat[11]) + int(stat[12])) / TICKS_PER_S,
            "loop_s": round(running_ns / 1e9, 2),
            "queued_s": round(queued_ns / 1e9, 2),
            "disk_s": disk_seconds(home),
            "peak_mb": round(int(values["VmHWM"][0]) * 1024 / 1e6, 1),
            "written_mb": round(int(values["write_bytes"][0]) / 1e6, 2),
            "read_mb": round(int(values["read_bytes"][0]) / 1e6, 2),
        }
    except (OSError, KeyError):
        return None


def sample_for_good(data: Path) -> None:
    """Records what each peer has cost so far, and how busy the cores have been."""
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    while True:
        lines = map(str.split, Path("/proc/stat").read_text().splitlines())
        rows = [[int(word) / TICKS_PER_S for word in line[1:9]] for line in lines if line[0] in cores]
        core_s, idle_s = sum(sum(row) for row in rows), sum(row[3] + row[4] for row in rows)
        peers = {port: usage(runs[-1]["pid"], runs[-1]["home"]) for port, runs in logs.launches(data).items()}
        disks = next(map(usage, services(data, "thin-disk")), None)
        sample = {"t": time.time(), "core_s": core_s, "busy_s": core_s - idle_s, "peers": peers, "disks": disks}
        logs.append(data / "samples.jsonl", sample | {"stolen_s": sum(row[7] for row in rows)})
        time.sleep(2 + len(peers) / 200)
