"""Asking for the verdict, with the command or over HTTP."""

import json
import urllib.request

import pytest
from harness import events_in, kestrel, wait_until

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@pytest.fixture(autouse=True)
def own_cache(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))


def ask(fleet, contact, *options, code=0):
    """As on a machine that has nothing but fleet.toml."""
    places = ["--config", "/dev/null", "--fleet", fleet.file, "--state", fleet.folder / "none"]
    return kestrel("fleet", *places, "--peer", contact.address, *options, code=code)


def ask_json(*arguments, **options):
    return events_in(ask(*arguments, "--json", **options).stdout)[-1]


def join(fleet, source, name, *options):
    return fleet.machine().start("--name", name, *options, peers=[source])


def get(machine, path, **headers):
    request = urllib.request.Request(machine.wait_for("http")["url"] + path, headers=headers)
    with OPENER.open(request) as response:
        return response.read().decode()


def page_says(machine, condition):
    return wait_until(lambda: condition(view := json.loads(get(machine, "fleet.json"))) and view)


def by_name(view):
    return {peer["name"]: peer for peer in view["peers"]}
