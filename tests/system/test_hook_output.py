"""What an --on-complete command prints reaches the log, whose reader has no hold on the command."""

import fcntl
import os
import re
import subprocess

import pytest
from commands_that_wait import gate, until  # noqa: F401
from harness import wait_until, write_random

# ruff: noqa: F811


@pytest.fixture
def office(fleet, tmp_path):
    return fleet.source(write_random(tmp_path / "maps", 1000))


@pytest.mark.parametrize("reader", ["stalled", "gone"])
def test_a_command_succeeds_though_nobody_reads_the_log(fleet, office, reader):
    reading, writing = os.pipe()
    with open(reading, "rb") as outlet, open(writing, "wb", buffering=0) as log:
        log.write(b"\n" * fcntl.fcntl(log, fcntl.F_GETPIPE_SZ))
        if reader == "gone":
            outlet.close()
        options = ["--on-complete", "seq 50000 && seq 50000 >&2", "--exit-when-complete"]
        assert fleet.machine().start(*options, peers=[office], stderr=log).wait_for_exit() == 0


def test_or_though_its_reader_is_far_too_slow(fleet, office):
    laptop = fleet.machine().start("--on-complete", "seq 200000", peers=[office], stderr=subprocess.PIPE, bufsize=0)
    with laptop.process.stderr as log:
        wait_until(lambda: log.read(10) and laptop.events("hook"), "the command's end")
    assert laptop.events("hook")[0]["exit_code"] == 0


def test_a_pipe_gets_every_line_also_from_a_program_that_outlives_the_peer(fleet, office, gate):
    hook = f"echo first; ({until(gate)}; seq 50000; printf last >&2) &"
    laptop = fleet.machine()
    laptop.start("--on-complete", hook, "--exit-when-complete", peers=[office], stderr=subprocess.PIPE, text=True)
    assert laptop.wait_for_exit() == 0
    gate.touch()
    lines = laptop.process.communicate()[1].splitlines()
    assert "first" in lines
    assert lines[-50001:] == [*map(str, range(1, 50001)), "last"]


def test_a_reader_that_is_megabytes_behind_gets_the_last_lines_and_a_count_of_the_rest(fleet, office):
    hook = "seq -f 'line %070g' 100000; echo the error"
    laptop = fleet.machine().start("--on-complete", hook, peers=[office], stderr=subprocess.PIPE, text=True)
    laptop.wait_for("hook")
    laptop.process.terminate()
    log = laptop.process.communicate()[1]
    assert "the error" in log.splitlines()
    assert log.count("line 0") + sum(map(int, re.findall(r"(\d+) lines are missing", log))) == 100000


def test_its_event_has_the_uptime_as_all_the_peers_do(fleet, office):
    laptop = fleet.machine().start("--on-complete", "true", peers=[office])
    assert laptop.wait_for("hook")["uptime_s"] >= laptop.wait_for("complete")["uptime_s"]
