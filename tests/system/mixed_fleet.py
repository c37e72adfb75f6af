"""The machines of a mixed history, on the loopback of a network namespace, and the files that they are sent."""

import os
import random
import re
import shutil
import signal
import subprocess

from harness import KESTREL, PATIENCE_S, events_in, snapshot
from mounted import mounted, run
from operating import enrol

PUBLISHERS = ("office", "branch")
LAPTOPS = ("tight", "remote", "a", "b", "c", "d")  # the first has a small disk, and the second reaches only the relay
MACHINES = (*PUBLISHERS, "relay", *LAPTOPS)


class CutOff(Exception):
    """`rollback` needs a version there."""


def address_of(name):
    return f"127.0.1.{MACHINES.index(name) + 1}"


class Contents:
    """Numbered folders. Each has a file that is named after its number, and shares most bytes with the one before."""

    def __init__(self, folder):
        self.folder, self._snapshots, self._latest = folder, [], {}

    def __len__(self):
        return len(self._snapshots)

    def path(self, content):
        return self.folder / str(content)

    def make(self, bundle):
        content, dice = len(self), random.Random(len(self))
        data, at = self._latest.get(bundle) or dice.randbytes(300_000), dice.randrange(200_000)
        self._latest[bundle] = data[:at] + dice.randbytes(dice.randrange(90_000, 110_000)) + data[at + 100_000 :]
        self.path(content).mkdir(parents=True)
        (self.path(content) / "data").write_bytes(self._latest[bundle])
        (self.path(content) / f"edition-{content}").write_bytes(dice.randbytes(20_000))
        self._snapshots.append(snapshot(self.path(content)))
        return content

    def at(self, path):
        try:
            found = snapshot(path.resolve()) if path.exists() else None
        except OSError:
            return "changing"
        return found if found is None else self._snapshots.index(found) if found in self._snapshots else "a mixture"

    @staticmethod
    def under(folder):
        names = (name for _, _, files in os.walk(folder) for name in files)
        return {int(match[1]) for name in names if (match := re.fullmatch(r"edition-(\d+)", name))}


class MixedFleet:
    def __init__(self, fleet, lab, cleanup):
        self.machines = {name: enrol(fleet, name) for name in MACHINES}
        self.only = {}  # the patterns of those that have any
        self.interrupted = set()  # those that have been stopped since the fleet last gave a verdict in a calm
        self._network = lab.namespace()
        remote, relay = address_of("remote"), address_of("relay")
        self._network.nft(
            "table ip hills { chain in { type filter hook input priority 0; "
            f"ip saddr {remote} ip daddr != {relay} drop; ip daddr {remote} ip saddr != {relay} drop; }}; }}"
        )
        tight = self.machines["tight"]
        self._disk = tight.folder / "disk"
        cleanup.enter_context(mounted("tmpfs", self._disk))
        cleanup.callback(lambda: tight.process and tight.kill())
        run("mount", "-o", "remount,size=4m", self._disk)
        tight.state, tight.out = self._disk / "state", self._disk / "out"

    def __getitem__(self, name):
        return self.machines[name]

    def is_on(self, name):
        process = self[name].process
        if process is None or process.returncode is not None:
            return False
        assert process.poll() is None, f"{name} has exited by itself:\n{self[name].log()}"
        return True

    def start(self, name, *more_contacts):
        if self.is_on(name):
            return
        options = {"relay": ["--relay-only"]}.get(name, ["--down", "4mbit"] * (name in LAPTOPS))
        options += [word for pattern in self.only.get(name, ()) for word in ("--only", pattern)]
        contacts = map(address_of, [*{"office": [], "remote": ["relay"]}.get(name, ["office"]), *more_contacts])
        command = self[name].command(*options, peers=contacts, listen=f"{address_of(name)}:7400")
        self[name].launch([*self._network.enter, *command])
        self[name].wait_for("listening")

    def stop(self, name, how=signal.SIGTERM):
        if self.is_on(name):
            self.interrupted.add(name)
            assert self[name].stop(how) == (0 if how == signal.SIGTERM else -how), self[name].log()

    def do(self, name, *words, codes=(0,)):
        """Runs a command there. Returns its last event, or None if it refuses."""
        command = [*self._network.enter, KESTREL, *map(str, [*words, *self[name].places[:6], "--json"])]
        done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S, check=False)
        if words[0] == "rollback" and done.returncode == 2 and "no peer that is in touch" in done.stderr:
            raise CutOff
        assert done.returncode in codes, f"{words} on {name} gave {done.returncode}:\n{done.stdout}{done.stderr}"
        return None if done.returncode == 2 else (events_in(done.stdout) or [None])[-1]

    def fill_disk(self):
        subprocess.run(["sh", "-c", 'cat /dev/zero >> "$0"', self._disk / "ballast"], capture_output=True, check=False)

    def free_disk(self):
        (self._disk / "ballast").unlink(missing_ok=True)

    def back_up(self, name):
        self.stop(name)
        (backup := self[name].folder / "backup").mkdir()
        run("cp", "-a", *filter(os.path.exists, (self[name].state, self[name].out)), backup)

    def restore(self, name):
        self.stop(name, signal.SIGKILL)
        self.free_disk()
        for folder in filter(os.path.exists, (self[name].state, self[name].out)):
            shutil.rmtree(folder)
        run("cp", "-a", *(self[name].folder / "backup").iterdir(), self[name].state.parent)
