"""kestrel run as scripts and services use it."""

import fcntl
import os
import socket
import subprocess
import tempfile
import tomllib
from pathlib import Path

import pytest
from harness import KESTREL, PATIENCE_S, events_in, kestrel, snapshot, wait_until, write_random


@pytest.fixture
def source(fleet, tmp_path):
    return fleet.source(write_random(tmp_path / "v1", 100_000))


def test_exit_when_complete_waits_for_the_newest_version(fleet, source, tmp_path):
    peer = fleet.machine()
    assert peer.start("--exit-when-complete", peers=[source]).wait_for_exit() == 0
    newer = write_random(tmp_path / "v2", 100_000, seed=2)
    source.publish(newer)
    source.wait_for("complete", version=2)
    assert peer.start("--exit-when-complete", peers=[source]).wait_for_exit() == 0
    assert snapshot(peer.out / "maps") == snapshot(newer)


def test_exit_when_complete_gives_1_if_stopped_early(fleet):
    assert fleet.machine().start("--exit-when-complete").stop() == 1


def test_exit_when_complete_gives_1_if_no_contact_could_say_what_is_newest(fleet, source):
    peer = fleet.machine()
    assert peer.start("--exit-when-complete", peers=[source]).wait_for_exit() == 0
    source.stop()
    with socket.socket(type=socket.SOCK_DGRAM) as silent:
        silent.bind(("127.0.0.1", 0))
        (peer.state / "contacts").unlink(missing_ok=True)
        peer.start("--exit-when-complete", peers=[f"127.0.0.1:{silent.getsockname()[1]}"], listen="127.0.0.2:0")
        assert peer.wait_for_exit() == 1
    assert peer.events("complete")
    assert "no peer answered" in peer.log()


def test_on_complete_runs_for_a_version_that_waited_behind_another_bundles_command(fleet, source, tmp_path):
    calls, gate = tmp_path / "calls", tmp_path / "gate"
    os.mkfifo(gate)
    held = os.open(gate, os.O_RDWR)
    hook = f'exec < {gate}; echo "$KESTREL_NAME:$KESTREL_VERSION" >> {calls}; read -r _'
    try:
        peer = fleet.machine().start("--on-complete", hook, peers=[source])
        wait_until(calls.exists)
        source.publish(write_random(tmp_path / "forms1", 100_000, seed=1), "forms")
        peer.wait_for("complete", name="forms", version=1)
        source.publish(write_random(tmp_path / "forms2", 100_000, seed=2), "forms")
        peer.wait_for("progress", name="forms", version=2, decoded_bytes=100_000)
        os.write(held, b"\n" * 3)
        peer.wait_for("hook", name="forms", version=2)
        assert peer.stop() == 0
    finally:
        os.close(held)
    assert calls.read_text().split() == ["maps:1", "forms:1", "forms:2"]


def test_on_complete_runs_once_for_each_version_across_restarts(fleet, source, tmp_path):
    calls = tmp_path / "calls"
    hook = ("--on-complete", f'echo noise; echo "$KESTREL_NAME $KESTREL_VERSION $KESTREL_PATH" >> {calls}')
    peer = fleet.machine("it's $(odd)")
    for _ in range(2):
        peer.start(*hook, peers=[source]).wait_for("complete")
        assert peer.stop() == 0
    trees = [(peer.out / "maps").resolve()]
    source.publish(write_random(tmp_path / "v2", 100_000, seed=2))
    peer.start(*hook, peers=[source]).wait_for("complete", version=2)
    peer.stop()
    trees.append((peer.out / "maps").resolve())
    assert calls.read_text().splitlines() == [f"maps {version} {tree}" for version, tree in enumerate(trees, 1)]
    assert "noise" in peer.log()


def test_the_log_gives_the_exit_code_of_an_on_complete_that_failed(fleet, source):
    fleet.machine().start("--on-complete", "exit 3", peers=[source]).wait_for_log("exited with 3")


def test_on_complete_runs_again_if_a_crash_cut_it_short(fleet, source, tmp_path):
    peer = fleet.machine()
    peer.launch(peer.command("--on-complete", "kill -KILL $PPID", peers=[source]))
    assert peer.wait_for_exit() == -9
    peer.start("--on-complete", f"touch {tmp_path}/ran")
    wait_until((tmp_path / "ran").exists)


def test_a_configuration_file_gives_every_option_and_the_command_line_wins(fleet, source):
    peer = fleet.machine()
    lines = [
        'Fleet = "../keys/fleet.toml"',
        'state = "state/"',
        'out = "ignored"',
        'listen = "127.0.0.1:0"',
        f'peer = "{source.address}"',
        'down = "20 Mbit/s"',
        "exit_when_complete = true",
        "json = true",
    ]
    config = peer.folder / "kestrel.toml"
    config.write_bytes("\r\n".join(lines).encode("utf-8-sig"))
    done = kestrel("run", "--config", config, "--out", peer.out)
    assert events_in(done.stdout, "complete")[0]["path"] == str(peer.out / "maps")
    assert "maps v1: complete" in kestrel("status", "--config", config).stdout


@pytest.mark.parametrize("side", ["--up", "--down"])
def test_a_cap_holds(fleet, tmp_path, side):
    """A busy machine can only make this slower, which passes."""
    source = fleet.source(write_random(tmp_path / "file", 1_000_000), *([side, "4mbit"] if side == "--up" else []))
    peer = fleet.machine().start(*([side, "4mbit"] if side == "--down" else []), peers=[source])
    assert peer.wait_for("complete")["uptime_s"] > 1.6


def test_exit_when_complete_hears_of_every_bundle_over_a_long_round_trip(fleet, tmp_path):
    source, peer = fleet.machine(), fleet.machine()
    small = write_random(tmp_path / "small", 100)
    for i in range(24):
        source.publish(small, f"bundle{i:02}")
    assert peer.start("--exit-when-complete", peers=[source.start()]).wait_for_exit() == 0
    source.publish(write_random(tmp_path / "newer", 100, seed=2), "bundle00")
    source.wait_for("complete", version=2)

    assert peer.start("--exit-when-complete", "--link-rtt", "600", peers=[source]).wait_for_exit() == 0
    assert snapshot(peer.out / "bundle00") == snapshot(tmp_path / "newer")


def full_pipe():
    reading, writing = os.pipe()
    os.write(writing, b"\n" * fcntl.fcntl(writing, fcntl.F_SETPIPE_SZ, 4096))
    return reading, writing


@pytest.mark.parametrize("state_takes_it", [True, False])
def test_a_loss_that_nobody_read_is_repeated_after_a_kill(fleet, source, state_takes_it):
    peer = fleet.machine()
    assert peer.start("--exit-when-complete", peers=[source]).wait_for_exit() == 0
    source.stop()
    (peer.out / "maps").resolve().unlink()
    if not state_takes_it:
        (peer.state / "unheard").mkdir(0o700)
    reading, writing = full_pipe()
    peer.launch(peer.command(), stdout=writing)
    os.close(writing)
    wait_until(lambda: peer.status()[0]["decoded_bytes"] == 0)
    peer.kill()
    os.close(reading)
    assert (peer.state / "unheard").stat().st_mode & 0o077 == 0

    peer.start().wait_for("progress")
    first = next(event for event in peer.events() if event["event"] in ("discarded", "progress"))
    assert (first["event"], first.get("bytes"), first.get("repeated")) == ("discarded", 100_000, True)
    peer.stop()
    peer.start().wait_for("progress")
    assert not peer.events("discarded")


def test_a_full_pipe_does_not_stop_the_peer(fleet, source):
    reading, writing = full_pipe()
    peer = fleet.machine()
    peer.launch(peer.command(peers=[source]), stdout=writing, stderr=writing)
    os.close(writing)
    wait_until((peer.out / "maps").exists)
    with os.fdopen(reading) as pipe:
        assert next(line for line in pipe if '"event":"complete"' in line)
    assert peer.stop() == 0


@pytest.mark.parametrize(("redirection", "code"), [(">&- 2>&- <&-", 0), ("2>/dev/full", 0), (">/dev/full 2>&1", 1)])
def test_broken_streams_harm_nothing(fleet, source, redirection, code):
    peer = fleet.machine()
    peer.launch(["sh", "-c", f'exec "$@" {redirection}', "sh", *peer.command("--exit-when-complete", peers=[source])])
    assert peer.wait_for_exit() == code
    peer.verify()


def test_tells_the_service_manager(fleet, tmp_path):
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(str(tmp_path / "n"))
        manager.settimeout(PATIENCE_S)
        peer = fleet.machine().start(env={**os.environ, "NOTIFY_SOCKET": str(tmp_path / "n")})
        assert manager.recv(100) == b"READY=1"
        peer.stop()
        assert manager.recv(100) == b"STOPPING=1"


def test_the_wrong_fleet_file_is_noticed_at_both_ends(make_fleet, source):
    stranger = make_fleet().machine().start(peers=[source])
    stranger.wait_for_log("same fleet.toml")
    source.wait_for_log("another fleet.toml")
    assert source.address in stranger.log()
    assert [event["event"] for event in stranger.events()] == ["listening"]
    for machine in (source, stranger):
        assert tomllib.loads(machine.fleet.file.read_text())["secret"] not in machine.log()


def test_a_terminal_gets_a_bar_and_a_sentence(fleet, tmp_path):
    source = fleet.source(write_random(tmp_path / "file", 2_000_000))
    peer = fleet.machine()
    screen, terminal = os.openpty()
    options = ["--listen", "127.0.0.1:0", "--peer", source.address, "--link-rate", "8mbit"]
    streams = {"stdin": subprocess.DEVNULL, "stdout": terminal, "stderr": terminal}
    peer.launch([KESTREL, "run", *peer.places, *options], env={**os.environ, "TERM": "xterm"}, **streams)
    os.close(terminal)
    shown = b""
    while b"is complete and verified" not in shown:
        shown += os.read(screen, 4096)
    os.close(screen)
    assert b"maps v1 [" in shown
    assert b"% of 2.0 MB" in shown


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can work as another user")
def test_root_works_as_the_owner_of_the_state_folder(fleet):
    service = 65534
    with tempfile.TemporaryDirectory() as name:
        top = Path(name)
        top.chmod(0o755)
        state = top / "state"
        state.mkdir()
        os.chown(state, service, service)
        file = write_random(top / "file", 1000)
        file.chmod(0o644)
        places = ["--config", "/dev/null", "--fleet", fleet.file, "--state", state]
        kestrel("publish", file, "--name", "maps", *places)
        assert {path.stat().st_uid for path in state.rglob("*")} == {service}

        complaint = kestrel("run", *places, "--out", top / "out", "--listen", "127.0.0.1:0", code=2).stderr
        assert "read-only" in complaint
        assert "state folder's owner" in complaint


def test_help_is_also_a_command():
    assert kestrel("help").stdout == kestrel("--help").stdout
    assert kestrel("help", "publish").stdout == kestrel("publish", "--help").stdout


def test_a_site_label_that_folding_makes_too_long_is_accepted(fleet, tmp_path):
    label = "ศูนย์อำนวยการน้ำท่วม"
    source = fleet.source(write_random(tmp_path / "maps", 1000), "--site", label + "A")
    peer = fleet.machine().start("--site", label + "a", "--exit-when-complete", peers=[source])
    assert peer.wait_for_exit() == 0
