"""Runs real peers in one thread, and writes what is done to them and what they say into a history."""

import json
import os
import selectors
import signal
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

from . import history, trees
from .history import Record
from .volume import Volume, hide_mounts

ROOT = Path(__file__).resolve().parents[2]
KESTREL = str(Path(os.environ.get("KESTREL") or os.environ.get("KESTREL_BIN") or ROOT / "build/kestrel").resolve())
PATIENCE_S = int(os.environ.get("KESTREL_PATIENCE_S", "240"))  # only ends a fleet that hangs

# The recorder cuts links with the firewall, so it must never run in the machine's own network.
ISOLATED = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child"]
ISOLATED += ["--map-root-user"] if os.geteuid() != 0 else []
FIREWALL = """table ip audit {
  set deaf { type ipv4_addr; }
  set mute { type ipv4_addr; }
  set apart { type ipv4_addr . ipv4_addr; }
  set flows { type ipv4_addr . ipv4_addr; flags dynamic; counter; }
  chain arriving {
    type filter hook input priority 0;
    ip daddr @deaf drop; ip saddr @mute drop; ip saddr . ip daddr @apart drop;
    meta l4proto udp add @flows { ip saddr . ip daddr };
  }
}"""
DESK_IP = "127.0.0.1"  # where `kestrel fleet` sends from


@dataclass(eq=False)
class Machine:
    name: str
    folder: Path
    ip: str
    options: list[str]
    process: subprocess.Popen[bytes] | None = None
    volume: Volume | None = None
    paused: bool = False
    cuts: list[str] = field(default_factory=list)
    complete: dict[str, Record] = field(default_factory=dict)  # by bundle: this process's claim, while it stands

    @property
    def state(self) -> Path:
        return self.folder / "state"

    @property
    def out(self) -> Path:
        return self.folder / "out"

    @property
    def site(self) -> str | None:
        return self.options[self.options.index("--site") + 1] if "--site" in self.options else None


@dataclass
class Pipe:
    machine: Machine
    is_log: bool
    unread: bytes = b""


class Fleet:
    def __init__(self, folder: Path, **about: Any) -> None:
        self.folder = folder
        self.machines: list[Machine] = []
        self.records: list[Record] = []
        self._file = (folder / "history.jsonl").open("w", buffering=1)
        self._began = time.monotonic()
        self._pipes = selectors.DefaultSelector()
        self._addresses = 0
        self._islands: set[str] = set()
        if os.getpid() != 1:
            raise RuntimeError("the recorder runs only in namespaces of its own")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        subprocess.run(["nft", FIREWALL], check=True)
        self.note("begin", None, format=history.FORMAT, **about)
        self.command(None, "init", folder / "keys")

    def now(self) -> float:
        return time.monotonic() - self._began

    def note(self, kind: str, machine: Machine | None, **fields: Any) -> None:
        self.records.append({"at": round(self.now(), 4), "kind": kind, "machine": machine and machine.name, **fields})
        self._file.write(json.dumps(self.records[-1]) + "\n")

    def new_ip(self) -> str:
        self._addresses += 1
        return f"127.0.{1 + self._addresses // 250}.{1 + self._addresses % 250}"

    def add(self, name: str, options: list[str]) -> Machine:
        self.machines.append(Machine(name, self.folder / name, self.new_ip(), options))
        self.machines[-1].folder.mkdir()
        return self.machines[-1]

    def start(self, machine: Machine) -> None:
        arguments = ["run", *self.places(machine), "--out", str(machine.out), "--listen", machine.ip, *machine.options]
        self.note("start", machine, arguments=arguments)
        others = [path for path in self.folder.iterdir() if path.is_mount() and path != machine.folder]
        machine.process = subprocess.Popen(
            [KESTREL, *arguments, "--json"],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            preexec_fn=partial(hide_mounts, others) if others else None,
        )
        for stream in (machine.process.stdout, machine.process.stderr):
            assert stream is not None
            self._pipes.register(stream, selectors.EVENT_READ, Pipe(machine, stream is machine.process.stderr))

    def stop(self, machine: Machine, how: signal.Signals) -> None:
        if machine.process is not None:
            self._end(machine, how)
            self.ask_status(machine)

    def cut_power(self, machine: Machine, volume: Volume) -> None:
        """The peer freezes first, so that it never sees its disk go."""
        self.pause(machine)
        self.listen()
        volume.cut_power()
        self.note("power cut", machine)
        self._end(machine, signal.SIGKILL)
        volume.restore_power()
        self.ask_status(machine)

    def pause(self, machine: Machine) -> None:
        if machine.process is not None and not machine.paused:
            machine.process.send_signal(signal.SIGSTOP)
            machine.paused = True
            self.note("pause", machine)

    def resume(self, machine: Machine) -> None:
        if machine.process is not None and machine.paused:
            self.note("resume", machine)
            machine.process.send_signal(signal.SIGCONT)
            machine.paused = False

    def cut(self, machine: Machine, ways: list[str]) -> None:
        """Silently drops all that it should hear ("deaf") or says ("mute"). No ways at all heals it."""
        if ways != machine.cuts:
            rules = [f"delete element ip audit {way} {{ {machine.ip} }}" for way in machine.cuts]
            rules += [f"add element ip audit {way} {{ {machine.ip} }}" for way in ways]
            subprocess.run(["nft", ";".join(rules)], check=True)
            machine.cuts = ways
            self.note("cut", machine, ways=ways)

    def cut_site(self, site: str, off: bool) -> None:
        """Its members still hear each other, but nobody else."""
        self._islands = self._islands | {site} if off else self._islands - {site}
        sites = {DESK_IP: None} | {m.ip: m.site if m.site in self._islands else None for m in self.machines}
        pairs = [f"{a} . {b}" for a in sites for b in sites if sites[a] != sites[b]]
        rules = ["flush set ip audit apart", *(f"add element ip audit apart {{ {pair} }}" for pair in pairs)]
        subprocess.run(["nft", ";".join(rules)], check=True)
        self.note("site cut" if off else "site joined", None, site=site)

    def count_traffic(self) -> None:
        """The kernel's own count of the bytes that have reached each machine from each other, before emulated loss."""
        listing = subprocess.run(["nft", "--json", "list set ip audit flows"], capture_output=True, check=True)
        names = {machine.ip: machine.name for machine in self.machines}
        flows = [entry["elem"] for entry in json.loads(listing.stdout)["nftables"][1]["set"].get("elem", [])]
        self.note("traffic", None, flows=[[*map(names.get, f["val"]["concat"]), f["counter"]["bytes"]] for f in flows])

    def meter_until(self, condition: Callable[[], bool], limit_s: float = PATIENCE_S) -> None:
        """Waits, and counts the traffic twice a second."""
        deadline = self.now() + limit_s
        while not self.wait_until(condition, 0.5) and self.now() < deadline:
            self.count_traffic()
        self.count_traffic()

    def publish(self, machine: Machine, name: str, path: Path, *options: str) -> Record:
        snapshot = trees.snapshot(path)
        arguments = ["publish", str(path), "--name", name, *self.signer(machine), *options]
        events = self.command(machine, *arguments)
        if machine.paused and "does not answer" in self.records[-1]["log"]:  # so it may be unable to read the files
            self.resume(machine)
            events = self.command(machine, *arguments)
        if not events:
            raise RuntimeError(f"publish failed: {self.records[-1]}")
        self.note("published", machine, **{**events[0], "path": str(path), "snapshot": snapshot})
        return self.records[-1]

    def withdraw(self, machine: Machine, name: str) -> None:
        events = self.command(machine, "withdraw", name, *self.signer(machine))
        if not events:
            raise RuntimeError(f"withdraw failed: {self.records[-1]}")
        self.note("withdrawal", machine, **events[0], snapshot={})

    def verify(self, machine: Machine) -> None:
        """Of a stopped machine, so that the snapshots show what `verify` saw."""
        for event in self.command(machine, "verify", *self.places(machine), "--out", machine.out):
            if event["event"] == "verdict":
                path = Path(event["path"] or machine.out / event["name"])
                self.note("verdict", machine, **event, snapshot=trees.snapshot(path))

    def ask_status(self, machine: Machine) -> list[Record]:
        """Of a stopped machine."""
        return self.command(machine, "status", "--config", "/dev/null", "--state", machine.state)

    def glance(self, machine: Machine) -> list[Record]:
        """The status of a machine whose peer may be running. It is not recorded."""
        status = [KESTREL, "status", "--config", "/dev/null", "--state", str(machine.state), "--json"]
        lines = subprocess.run(status, capture_output=True, check=False).stdout.splitlines()
        return [json.loads(line) for line in lines]

    def signer(self, machine: Machine) -> list[str]:
        return ["--key", str(self.folder / "keys/publisher.key"), *self.places(machine)]

    def places(self, machine: Machine) -> list[str]:
        return ["--config", "/dev/null", "--fleet", str(self.folder / "keys/fleet.toml"), "--state", str(machine.state)]

    def command(self, machine: Machine | None, *arguments: str | Path) -> list[Record]:
        words = [*map(str, arguments), "--json"]
        done = subprocess.run([KESTREL, *words], capture_output=True, text=True, timeout=PATIENCE_S, check=False)
        events: list[Record] = [json.loads(line) for line in done.stdout.splitlines()]
        self.note("command", machine, arguments=words, code=done.returncode, events=events, log=done.stderr)
        return events

    def saved_share(self, machine: Machine) -> float:
        reports = (r for r in reversed(self.records) if r["kind"] == "progress" and r["machine"] == machine.name)
        return float(next((r["saved_bytes"] / r["total_bytes"] for r in reports), 0))

    def all_hold(self, version: Record, machines: list[Machine] | None = None) -> bool:
        claims = [machine.complete.get(version["name"], {}) for machine in machines or self.machines]
        return all(claim.get("content_hash") == version["content_hash"] for claim in claims)

    def settle(self, finished: Callable[[], bool]) -> bool:
        """The faults have stopped. Waits, and records what each machine then holds."""
        self.note("calm", None)
        in_time = self.wait_until(finished)
        for machine in self.machines:
            for name, claim in machine.complete.items():
                self.note("holds", machine, name=name, snapshot=trees.snapshot(Path(claim["path"])))
        self.note("settled", None, in_time=in_time)
        return in_time

    def wait(self, seconds: float) -> None:
        self.wait_until(lambda: False, seconds)

    def wait_until(self, condition: Callable[[], bool], limit_s: float = PATIENCE_S) -> bool:
        deadline = self.now() + limit_s
        while not condition():
            if self.now() >= deadline:
                return False
            self.listen(min(0.05, deadline - self.now()))
        return True

    def listen(self, timeout_s: float = 0) -> None:
        """Records all that the peers have written so far."""
        while ready := self._pipes.select(timeout_s):
            timeout_s = 0
            for key, _ in ready:
                self._read(key)

    def _end(self, machine: Machine, how: signal.Signals) -> None:
        self.listen()  # so that what was said before the signal is recorded before it
        if machine.process is None:
            return
        self.note("signal", machine, signal=how.name)
        machine.process.send_signal(how)
        self.resume(machine)
        if not self.wait_until(lambda: machine.process is None):
            raise RuntimeError(f"{machine.name} outlived {how.name}")

    def _read(self, key: selectors.SelectorKey) -> None:
        pipe: Pipe = key.data
        machine, data = pipe.machine, os.read(key.fd, 1 << 20)
        *lines, pipe.unread = (pipe.unread + data).split(b"\n")
        for line in lines:
            if pipe.is_log:
                self.note("log", machine, text=line.decode(errors="replace"))
            else:
                self._event(machine, json.loads(line))
        if data:
            return
        self._pipes.unregister(key.fileobj)
        if machine.process and all(other.data.machine is not machine for other in self._pipes.get_map().values()):
            machine.process.communicate()
            self.note("exit", machine, code=machine.process.returncode)
            machine.process, machine.paused, machine.complete = None, False, {}

    def _event(self, machine: Machine, event: Record) -> None:
        if event["event"] == "complete":
            event["snapshot"] = trees.snapshot(Path(event["path"]))
            machine.complete[event["name"]] = event
        elif event["event"] == "discarded":
            held = machine.complete.get(event["name"], {})
            if all(held.get(key) == event[key] for key in ("version", "content_hash")):  # rivals share a number
                del machine.complete[event["name"]]
        elif "name" in event and event["event"] != "hook":
            machine.complete.pop(event["name"], None)
        self.note(event.pop("event"), machine, **event)
