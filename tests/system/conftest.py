"""Fixtures for tests through the real binary, which is $KESTREL or build/kestrel. See harness.py."""

import os
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest
from barrier import Barrier
from harness import Fleet
from held_link import HeldLink
from namespaces import Lab, withdraw_from_the_machine


@pytest.fixture(scope="session", autouse=True)
def mounts_and_ports_of_the_worker():
    """Tests that run side by side must not copy, hold or sync each other's mounts, or take each other's ports."""
    withdraw_from_the_machine()


@pytest.fixture(autouse=True)
def cache_of_the_test(tmp_path_factory, monkeypatch):
    """What one test's commands note in the user's cache folder must not reach another."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path_factory.mktemp("cache")))
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("traces")))


@pytest.fixture(scope="session", autouse=True)
def no_proxy_of_the_machine():
    """A peer whose contacts do not answer would dial them through it."""
    for name in ["https_proxy", "HTTPS_PROXY", "no_proxy", "NO_PROXY"]:
        os.environ.pop(name, None)


@pytest.fixture
def tmp_path(tmp_path, request):
    """Only a failed test's files are kept, since all together take about 20 GB."""
    failed_before = request.session.testsfailed
    yield tmp_path
    has_mount = bytes(tmp_path) in Path("/proc/self/mountinfo").read_bytes()  # which may never answer
    if request.session.testsfailed == failed_before and not has_mount:
        subprocess.run(["rm", "-rf", tmp_path], check=False)


@pytest.fixture
def make_fleet(tmp_path):
    """Makes fleets that do not know each other. All their processes end with the test."""
    fleets = []

    def make():
        fleets.append(Fleet(tmp_path / f"fleet{len(fleets)}"))
        return fleets[-1]

    yield make
    for made in fleets:
        made.close()


@pytest.fixture
def fleet(make_fleet):
    return make_fleet()


@pytest.fixture
def lab():
    """Makes network namespaces, or skips the test if it may not."""
    made = Lab()
    yield made
    made.close()


@pytest.fixture
def barrier():
    """Stops programs at the calls that the test names. See barrier.py."""
    made = Barrier()
    yield made
    made.close()


@pytest.fixture
def held():
    """Makes links that hold a download, and that end with the test. See held_link.py."""
    with ExitStack() as links:
        yield lambda source, allowance=0: links.enter_context(HeldLink(source, allowance))
