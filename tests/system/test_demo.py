"""kestrel demo."""

import json
import os
import signal
import subprocess

import pytest
from harness import KESTREL, PATIENCE_S, kestrel, snapshot, wait_until, write_tree


def test_delivers_a_folder_and_sums_up(tmp_path):
    tree = write_tree(tmp_path / "tree")
    done = kestrel("demo", tree, "--peers", 3, "--sources", 2, "--rate", "10Mbit", "--keep", tmp_path / "run", "--json")
    summary = json.loads(done.stdout)
    assert summary["status"] == "ok"
    assert abs(summary["bound_s"] - summary["wire_bytes"] * 8 / 10e6 / 0.7) < 0.001
    assert summary["last_s"] >= summary["p50_s"] > 0
    for peer in (1, 2, 3):
        assert snapshot(tmp_path / f"run/peer{peer}/out/demo") == snapshot(tree)


@pytest.mark.parametrize("option", ["--rate", "--up", "--down"])
def test_a_link_may_have_no_limit(option):
    done = kestrel("demo", "--size", "300kB", "--peers", 1, option, "none", "--loss", 0, "--rtt", 0)
    assert "unlimited" in done.stdout
    assert "Every copy matches" in done.stdout


def test_a_shared_channel_needs_no_privilege():
    without = ["setpriv", "--bounding-set=-all"] if os.geteuid() == 0 else []
    done = kestrel("demo", "--shared", "--size", "1MB", "--peers", 4, "--rate", "5mbit", under=without)
    assert "came from a cast" in done.stdout
    assert "Every copy matches" in done.stdout


def test_speaks_to_people_and_cleans_up(tmp_path):
    done = kestrel("demo", "--size", "300kB", "--peers", 2, env={**os.environ, "TMPDIR": str(tmp_path)})
    assert "Every copy matches" in done.stdout
    assert snapshot(tmp_path) == {}


def test_an_interrupt_is_no_success_and_cleans_up(tmp_path):
    command = [KESTREL, "demo", "--size", "5MB", "--peers", "2", "--rate", "100kbit", "--json"]
    with subprocess.Popen(command, env={**os.environ, "TMPDIR": str(tmp_path)}, stdout=subprocess.PIPE) as demo:
        try:
            wait_until(lambda: list(tmp_path.glob("*/peer2/state")))
        finally:
            demo.send_signal(signal.SIGINT)
        assert json.loads(demo.communicate(timeout=PATIENCE_S)[0])["status"] == "incomplete"
    assert demo.returncode == 1
    assert snapshot(tmp_path) == {}


def test_an_interrupt_is_no_failure_of_a_peer_that_has_only_just_been_started(barrier, tmp_path):
    command = [KESTREL, "demo", "--size", "5MB", "--peers", "2", "--rate", "100kbit", "--json"]
    starting = barrier.before("setrlimit", skip=2)  # past the demo itself and the publisher
    env = barrier.env({**os.environ, "TMPDIR": str(tmp_path)})
    with subprocess.Popen(command, env=env, stdout=subprocess.PIPE) as demo:
        try:
            starting.wait()
            wait_until(lambda: list(tmp_path.glob("*/peer2/log")))
        finally:
            demo.send_signal(signal.SIGINT)
        assert json.loads(demo.communicate(timeout=PATIENCE_S)[0])["status"] == "incomplete"
    assert demo.returncode == 1
