"""The operator's commands for machines and keys, in a fleet where each machine has its own copy of fleet.toml."""

import re
import shutil
from types import SimpleNamespace

from harness import events_in, kestrel, wait_until, write_random


def enrol(fleet, name, file=None, key=None):
    """A machine with a copy of the fleet file as it is now, or of `file`. It publishes with `key`."""
    machine = fleet.machine(name)
    copy = machine.folder / "fleet.toml"
    shutil.copy(file or fleet.file, copy)
    machine.fleet = SimpleNamespace(file=copy, key=key or fleet.key)
    return machine


def without_recovery_key(fleet):
    """Leaves the fleet's files as earlier releases wrote them."""
    text = re.sub(r"(recovery|checksum) = .*\n", "", fleet.file.read_text())
    fleet.file.write_text(text.replace("format = 2", "format = 1"))
    fleet.key.with_name("recovery.key").unlink()


def run_on(machine, *words, code=0, **options):
    places = ["--config", "/dev/null", "--fleet", machine.fleet.file, "--state", machine.state]
    return kestrel(*words, *places, code=code, **options)


def event_of(machine, *words, **options):
    return events_in(run_on(machine, *words, "--json", **options).stdout)[-1]


def gives_a_go(machine, *options):
    return run_on(machine, "fleet", *options, under=["sh", "-c", '"$@" >&2; echo $?', "sh"]).stdout == "0\n"


def put_in_touch(fleet, machine, *options):
    """Has its peer run, with a neighbour that stores nothing, so that `rollback` needs no version."""
    if machine.process is None or machine.process.poll() is not None:
        machine.start()
    fleet.machine().start("--relay-only", peers=[machine])
    trying = {"under": ["sh", "-c", '"$@"; :', "-"]}
    wait_until(lambda: "in touch" not in run_on(machine, "rollback", "maps", "--dry-run", *options, **trying).stderr)
    return machine


def id_of(machine):
    return event_of(machine, "key", "list")["id"]


def publish(machine, seed, *options, name="maps"):
    """Publishes a new small file, and returns its path."""
    path = write_random(machine.folder / f"{name}-{seed}", 20_000, seed)
    machine.publish(path, name, "--allow-shrink", *options)
    return path


def versions_on(machine):
    """The newest version of each bundle that it has heard of."""
    return {event["name"]: event["version"] for event in machine.status() if "version" in event}


def names(rows):
    return sorted(row["name"] for row in rows)
