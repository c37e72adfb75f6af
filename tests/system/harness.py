"""Runs the real binary. Peers listen on loopback only, where LAN discovery is off."""

import json
import os
import random
import signal
import stat
import subprocess
import time
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
KESTREL = str(Path(os.environ.get("KESTREL") or os.environ.get("KESTREL_BIN") or ROOT / "build/kestrel").resolve())
PATIENCE_S = int(os.environ.get("KESTREL_PATIENCE_S", "120"))  # only ends a test that hangs
# Runs a command so that modes bind it, even as root.
WITHOUT_OVERRIDE = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []


class BugShown(AssertionError):
    """What an open bug does wrong, as opposed to a set-up that broke."""


def known_bug(what):
    """Marks the test of one of the known issues. It must fail, and only in a call of `expect`."""
    return pytest.mark.xfail(reason=what, raises=BugShown, strict=True)


def expect(condition, message):
    if not condition:
        raise BugShown(message)


def kestrel(*arguments, code=0, under=(), **options):
    """Runs one command to its end, and checks its exit code."""
    command = [*under, KESTREL, *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S, check=False, **options)
    assert done.returncode == code, f"{command} exited with {done.returncode}:\n{done.stdout}{done.stderr}"
    return done


def status_text(machine):
    return kestrel("status", "--config", "/dev/null", "--state", machine.state).stdout


def events_in(text, kind=None):
    events = [json.loads(line) for line in text.splitlines()]
    return [event for event in events if kind in (None, event["event"])]


def wait_until(condition, what="the condition"):
    """Returns the first true value of condition()."""
    deadline = time.monotonic() + PATIENCE_S
    while not (value := condition()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.02)
    return value


def write_random(path, size, seed=1):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(random.Random(seed).randbytes(size))
    return path


def write_tree(folder, size=600_000, seed=1):
    """A folder with one of each thing that a bundle can hold."""
    write_random(folder / "maps/north.bin", size, seed)
    write_random(folder / "tool", 5000, seed + 1).chmod(0o755)
    (folder / "notes.txt").write_text("supplies\n" * 2000)
    (folder / "empty").touch()
    (folder / "nothing").mkdir(exist_ok=True)
    if not (folder / "latest").is_symlink():
        (folder / "latest").symlink_to("maps/north.bin")
    return folder


def snapshot(path):
    """All that a bundle carries of a file or tree, as a value to compare. It follows only a peer's own link."""
    if path.is_symlink() and not os.readlink(path).startswith("_versions/"):
        return ("link", os.readlink(path))
    if path.is_socket():
        return ("socket", path.stat().st_ino)
    if path.is_dir():
        return {child.name: snapshot(child) for child in path.iterdir()}
    return ("file", bool(path.stat().st_mode & stat.S_IXUSR), path.read_bytes())


class Machine:
    """One peer's folders, and its latest process."""

    def __init__(self, fleet, name):
        self.fleet = fleet
        self.folder = fleet.folder / name
        self.folder.mkdir()
        self.state, self.out = self.folder / "state", self.folder / "out"
        self.process = None
        self._starts = 0

    @property
    def places(self):
        return ["--config", "/dev/null", "--fleet", self.fleet.file, "--state", self.state, "--out", self.out]

    def command(self, *options, peers=(), listen="127.0.0.1:0"):
        contacts = [part for peer in peers for part in ("--peer", getattr(peer, "address", peer))]
        if not any(str(word).startswith("--name") for word in options):
            options = ("--name", self.folder.name, *options)
        return [KESTREL, "run", *map(str, [*self.places, "--listen", listen, "--json", *contacts, *options])]

    def start(self, *options, peers=(), listen="127.0.0.1:0", **launch_options):
        """Starts `kestrel run`, and returns once it listens. `peers` are Machines or addresses."""
        self.launch(self.command(*options, peers=peers, listen=listen), **launch_options)
        self.address = self.wait_for("listening")["address"]
        return self

    def launch(self, command, **popen_options):
        assert self.process is None or self.process.poll() is not None
        self._starts += 1
        with self._file("stdout").open("w") as stdout, self._file("stderr").open("w") as stderr:
            streams = {"stdin": subprocess.DEVNULL, "stdout": stdout, "stderr": stderr}
            self.process = subprocess.Popen(list(map(str, command)), **{**streams, **popen_options})

    def events(self, kind=None):
        """Of the latest start."""
        return events_in(self._file("stdout").read_text().rpartition("\n")[0], kind)

    def log(self):
        return self._file("stderr").read_text()

    def wait_for(self, kind, where=lambda event: True, **fields):
        """Returns the first event of the latest start that has this kind and these fields, and passes `where`."""

        def find():
            return next((e for e in self.events(kind) if fields.items() <= e.items() and where(e)), None)

        return self._wait(find, f"{kind} {fields}")

    def wait_for_log(self, text):
        self._wait(lambda: text in self.log(), repr(text))

    def wait_for_exit(self):
        return self.process.wait(PATIENCE_S)

    def stop(self, how=signal.SIGTERM):
        """Returns the exit code."""
        self.process.send_signal(how)
        return self.wait_for_exit()

    def kill(self):
        self.stop(signal.SIGKILL)

    def publish(self, path, name="maps", *options):
        """Returns the `published` event."""
        places = ["--config", "/dev/null", "--fleet", self.fleet.file, "--state", self.state]
        done = kestrel("publish", path, "--name", name, "--key", self.fleet.key, *places, "--json", *options)
        return events_in(done.stdout, "published")[0]

    def status(self):
        return events_in(kestrel("status", "--config", "/dev/null", "--state", self.state, "--json").stdout)

    def verify(self, *options, code=0):
        return kestrel("verify", *self.places, *options, code=code)

    def _file(self, stream):
        return self.folder / f"{stream}.{self._starts}"

    def _wait(self, find, what):
        def found_or_fail():
            ended = self.process.poll() is not None
            found = find()
            assert found or not ended, f"{self.folder.name} exited with {self.process.returncode}:\n{self.log()}"
            return found

        return wait_until(found_or_fail, f"{what} from {self.folder.name}")


class Fleet:
    def __init__(self, folder):
        self.folder = folder
        self.file, self.key = folder / "keys/fleet.toml", folder / "keys/publisher.key"
        self._machines = []
        kestrel("init", folder / "keys")

    def machine(self, name=None):
        self._machines.append(Machine(self, name or f"machine{len(self._machines)}"))
        return self._machines[-1]

    def source(self, path, *options, name="maps", **start_options):
        """A machine that has published `path`, and serves it."""
        machine = self.machine()
        machine.publish(path, name)
        machine.start(*options, **start_options).wait_for("complete")
        return machine

    def close(self):
        for machine in self._machines:
            if machine.process is not None:
                machine.kill()
                print(f"--- {machine.folder.name}\n{machine.log()}{machine.events()[-2:]}")  # shown if the test fails
