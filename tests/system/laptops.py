"""An office and a laptop, for tests of what a watcher believes of a laptop that is off."""

import shutil
import subprocess
from contextlib import contextmanager

import pytest
from harness import write_random
from watching import ask_json, by_name

HOUR_S = 3600
EXIT = "--exit-when-complete"
SLOW = ["--down", "200kbit"]  # the bundle takes longer than a test waits for anything


@pytest.fixture
def cache(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    return tmp_path / "cache/kestrel"


@pytest.fixture
def office(fleet, tmp_path, cache):
    return fleet.source(write_random(tmp_path / "bundle", 4_000_000), "--name", "office")


def laptop_counts(contact, *options, code):
    return by_name(ask_json(contact.fleet, contact, *options, code=code))["laptop"]["state"] == "verified"


def set_back(saved_file, seconds):
    """As if the date had jumped ahead since a roster or a keeper's cards were saved. They start with the date."""
    saved = saved_file.read_bytes()
    saved_file.write_bytes((int.from_bytes(saved[:8], "little") - seconds).to_bytes(8, "little") + saved[8:])


def move_the_date(cache, seconds):
    [roster] = cache.glob("roster-*")
    set_back(roster, seconds)


def start_unfinished(laptop, contact):
    laptop.start("--name", "laptop", *SLOW, peers=[contact])
    laptop.wait_for("progress", lambda event: event["packets_received"] > 50)


def finish(laptop, contact):
    assert laptop.start("--name", "laptop", EXIT, peers=[contact]).wait_for_exit() == 0


def copy_disk(original, copy):
    for folder in (copy.state, copy.out):
        shutil.rmtree(folder, ignore_errors=True)
    subprocess.run(["cp", "-a", original.state, original.out, copy.folder], check=True)


@contextmanager
def modified(machine):
    (machine.out / "maps").chmod(0o644)
    with (machine.out / "maps").open("r+b", buffering=0) as writer:
        writer.write(b"edit")
        yield
