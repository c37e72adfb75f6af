"""What `publish` refuses to sign, and what it says about what it signs."""

import ctypes
import fcntl
import mmap
import os
import shutil
import signal
import socket
import sqlite3
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import pytest
from harness import KESTREL, events_in, kestrel, snapshot, wait_until, write_random, write_tree

NOBODY = 65534
as_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


def publish(machine, path, *options, code=0):
    return kestrel("publish", path, "--name", "maps", *machine.places[:6], *options, code=code)


@pytest.fixture
def service(fleet):
    """A machine whose state folder is another user's, and a folder of root's files that this user can read."""
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        folder.chmod(0o755)
        machine = fleet.machine()
        machine.state = folder / "state"
        machine.state.mkdir()
        os.chown(machine.state, NOBODY, NOBODY)
        yield machine, write_tree(folder / "tree")


@as_root
def test_a_writer_is_found_although_the_command_becomes_a_user_who_could_not_see_it(service):
    machine, tree = service
    with (tree / "notes.txt").open("a"):
        assert 'notes.txt" open for writing' in publish(machine, tree, code=2).stderr
    assert machine.status() == []
    assert publish(machine, tree).stderr == ""


def test_a_mapping_is_a_writer_after_its_file_is_closed(fleet, tmp_path):
    tree, machine = write_tree(tmp_path / "tree"), fleet.machine()
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    with (tree / "tool").open("r+b") as file:
        place = libc.mmap(
            None, ctypes.c_size_t(4096), mmap.PROT_WRITE, mmap.MAP_SHARED, file.fileno(), ctypes.c_long(0)
        )
    assert 'tool" open for writing' in publish(machine, tree, code=2).stderr
    libc.munmap(ctypes.c_void_p(place), ctypes.c_size_t(4096))
    publish(machine, tree)


def test_a_database_is_signed_only_once_its_log_is_folded(fleet, tmp_path):
    (tmp_path / "live").mkdir()
    with closing(sqlite3.connect(tmp_path / "live/doses.db", isolation_level=None)) as base:
        base.executescript("pragma journal_mode = wal; create table dose(mg); insert into dose values (5);")
        shutil.copytree(tmp_path / "live", tmp_path / "crashed")
    machine = fleet.machine()
    for path in ["crashed", "crashed/doses.db"]:
        assert "doses.db-wal" in publish(machine, tmp_path / path, code=2).stderr
    with closing(sqlite3.connect(tmp_path / "crashed/doses.db")) as base:
        base.execute("select * from dose").fetchall()
    publish(machine, tmp_path / "crashed")


@as_root
def test_what_the_running_peer_cannot_see_is_not_signed(fleet, tmp_path):
    machine, tree = fleet.machine(), write_tree(tmp_path / "tree")
    hide = ["unshare", "-m", "sh", "-c", f'mount -t tmpfs none {tree}/maps && exec "$@"', "sh"]
    if subprocess.run([*hide, "true"], check=False).returncode != 0:
        pytest.skip("may not mount")
    machine.launch([*hide, *machine.command()])
    machine.wait_for("listening")
    refusal = publish(machine, tree, code=2).stderr
    assert "the peer on this machine cannot read" in refusal
    assert "north.bin" in refusal
    assert machine.status() == []


def test_it_says_that_a_version_is_served_only_when_the_peer_does(fleet, tmp_path):
    machine, tree = fleet.machine(), write_tree(tmp_path / "tree")
    assert machine.publish(tree)["serving"] is False
    machine.start().wait_for("complete")
    wait_until(lambda: machine.publish(tree)["serving"], "the peer's word")
    machine.process.send_signal(signal.SIGSTOP)
    (tree / "news").touch()
    done = publish(machine, tree)
    assert "serving it now" not in done.stdout
    assert "has not confirmed" in done.stderr


def test_it_says_what_changes_and_refuses_an_empty_mount_point(fleet, tmp_path):
    machine, tree = fleet.machine(), write_tree(tmp_path / "tree")
    machine.publish(tree)
    (tree / "tool").unlink()
    (tree / "notes.txt").write_text("Supplies\n" * 2000)
    (tree / "new\nfile").touch()
    said = publish(machine, tree, "--dry-run").stdout
    for line in ["1 added, 1 changed, 1 removed", r"added   new\nfile", "changed notes.txt", "removed tool"]:
        assert line in said
    event = machine.publish(tree)
    assert event["version"] == 2
    assert (event["added"], event["changed"], event["removed"]) == (["new\nfile"], ["notes.txt"], ["tool"])
    assert {"version": 2, "unchanged": True}.items() <= machine.publish(tree).items()

    assert "--allow-shrink" in publish(machine, tree / "nothing", code=2).stderr
    assert machine.publish(tree / "nothing", "maps", "--allow-shrink")["version"] == 3


def test_what_is_left_out_stays_at_home_and_does_not_spoil_the_publishers_copy(fleet, tmp_path):
    machine, tree = fleet.machine(), write_tree(tmp_path / "tree")
    wanted = snapshot(tree)
    write_random(tree / "maps/draft.tmp", 100).chmod(0o600)
    write_random(tree / "old/plan", 100)
    done = publish(machine, tree, "--exclude", "*.tmp", "--exclude", f"{tree}/old/", "--exclude", "typo")
    assert done.stderr.count("leaves nothing out") == 1
    assert "typo" in done.stderr
    assert "private" not in done.stdout
    machine.start().wait_for("complete")
    machine.verify()
    peer = fleet.machine().start(peers=[machine])
    peer.wait_for("complete")
    assert snapshot(peer.out / "maps") == wanted
    for path in (peer.out / "maps", f"{peer.out}/maps/.", (peer.out / "maps").resolve(), peer.out / "_versions"):
        assert "lies in the output folder" in publish(peer, path, code=2).stderr


def test_it_says_why_a_bundle_is_private(fleet, tmp_path):
    machine, tree = fleet.machine(), write_tree(tmp_path / "tree")
    (tree / "maps").chmod(0o750)
    assert f'private, since not every user may read "{tree}/maps"' in publish(machine, tree).stdout
    assert machine.publish(tree)["private"] is True


def test_a_withdrawal_frees_the_space_on_every_machine(fleet, tmp_path):
    source = fleet.source(write_tree(tmp_path / "tree"))
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete")
    [event] = events_in(kestrel("withdraw", "maps", *source.places[:6], "--json").stdout)
    assert (event["event"], event["version"]) == ("withdrawn", 2)
    wait_until(lambda: not (peer.out / "maps/tool").exists(), "the removal")
    assert (tmp_path / "tree/tool").exists()
    assert "no bundle named mops" in kestrel("withdraw", "mops", *source.places[:6], code=2).stderr


def test_a_running_peer_serves_the_same_version_from_where_its_files_have_moved(fleet, tmp_path):
    source = fleet.source(write_tree(tmp_path / "tree"))
    moved = (tmp_path / "tree").rename(tmp_path / "moved")
    assert {"version": 1, "unchanged": True}.items() <= source.publish(moved).items()
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete", version=1)
    assert snapshot(peer.out / "maps") == snapshot(moved)


def test_a_publication_that_loses_to_one_heard_a_moment_later_is_no_success(fleet, tmp_path, monkeypatch):
    """A stand-in for the peer, which hears of the rival's version just as this one is recorded."""
    rival, machine = fleet.machine(), fleet.machine()
    rival.publish(write_random(tmp_path / "rival", 1000), "maps", "--number", "5")
    rival.start().wait_for("complete")
    monkeypatch.chdir(fleet.folder)  # a socket's path must be short
    with socket.socket(socket.AF_UNIX) as line:
        line.connect(f"{rival.folder.name}/state/control")
        line.sendall(bytes([1, 0, 0]))
        line.shutdown(socket.SHUT_WR)
        rivals_status = line.makefile("rb").read()

    machine.state.mkdir()
    with (machine.state / "running").open("w") as lock, socket.socket(socket.AF_UNIX) as listener:
        fcntl.flock(lock, fcntl.LOCK_EX)
        listener.bind(f"{machine.folder.name}/state/control")
        listener.listen()
        listener.settimeout(0.05)
        command = ThreadPoolExecutor().submit(publish, machine, write_random(tmp_path / "ours", 1000), code=1)
        while not command.done():
            with suppress(TimeoutError), listener.accept()[0] as line:
                status = rivals_status if any(machine.state.glob("versions/*/ledger")) else bytes([1, 1, 0, 0])
                line.sendall(status if line.makefile("rb").read()[1] == 0 else bytes([1, 0]))
    assert "the fleet will ignore this, since it has another maps v5" in command.result().stderr


def test_nothing_is_signed_beside_a_peer_of_the_first_release(fleet, tmp_path):
    """That peer holds these two locks, has no control socket, and cannot read today's records."""
    machine = fleet.machine()
    machine.publish(write_random(tmp_path / "v1", 1000))
    newer = write_random(tmp_path / "v2", 1000, seed=2)
    with (machine.state / "lock").open("w") as lock, (machine.state / "running").open("w") as running:
        fcntl.flock(lock, fcntl.LOCK_EX)
        fcntl.flock(running, fcntl.LOCK_EX)
        assert "Restart the peer" in publish(machine, newer, code=2).stderr
        assert "Restart the peer" in kestrel("withdraw", "maps", *machine.places[:6], code=2).stderr
    assert machine.publish(newer)["version"] == 2


@pytest.mark.parametrize("release", ["0.2.0", "0.4.0"])
def test_nothing_is_signed_beside_a_peer_that_answers_as_an_earlier_release(fleet, tmp_path, monkeypatch, release):
    """A stand-in for it, which gives its status and refuses the kinds of request that came later."""
    machine = fleet.machine()
    machine.state.mkdir()
    monkeypatch.chdir(fleet.folder)  # a socket's path must be short
    answers = {0: bytes([1, 1, 0, 0]), 1: bytes([1, 0]), 2: bytes([1, 0])}
    mark = os.open(machine.state, os.O_RDONLY)
    if release == "0.4.0":  # it refuses only the request for a footing, and has locked all of the folder
        answers |= dict.fromkeys(range(3, 9), bytes([1, 0]))
        fcntl.lockf(mark, fcntl.LOCK_SH)
    with (machine.state / "running").open("w") as lock, socket.socket(socket.AF_UNIX) as listener:
        fcntl.flock(lock, fcntl.LOCK_EX)
        listener.bind(f"{machine.folder.name}/state/control")
        listener.listen()
        listener.settimeout(0.05)
        command = ThreadPoolExecutor().submit(publish, machine, write_random(tmp_path / "v1", 1000), code=2)
        while not command.done():
            with suppress(TimeoutError), listener.accept()[0] as line:
                line.sendall(answers.get(line.makefile("rb").read()[1], bytes([1, 255, 0, 2]) + b"no"))
    os.close(mark)
    assert "Restart the peer" in command.result().stderr


def test_a_peer_does_not_pass_for_this_release_where_that_cannot_be_checked(fleet, tmp_path):
    machine = fleet.machine()
    machine.state.mkdir()
    no_locks = ["strace", "-f", "-o", "/dev/null", "-P", str(machine.state), "-e", "inject=fcntl:error=ENOLCK"]
    with (machine.state / "running").open("w") as running:
        fcntl.flock(running, fcntl.LOCK_EX)
        command = ["publish", write_random(tmp_path / "v1", 1000), "--name", "maps", *machine.places[:6]]
        assert "Restart the peer" in kestrel(*command, code=2, under=no_locks).stderr


def stopping_after(call, trace, *options):
    return ["strace", "-D", "-f", "-o", trace, *options, "-e", f"trace={call}", "-e", f"inject={call}:signal=SIGSTOP"]


def test_a_peer_that_is_frozen_as_it_starts_is_not_taken_for_an_earlier_release(fleet, tmp_path):
    machine, trace = fleet.machine(), tmp_path / "trace"
    machine.publish(write_random(tmp_path / "v1", 1000))
    trace.touch()
    machine.launch([*stopping_after("flock", trace, "-P", machine.state / "running"), *machine.command()])
    wait_until(lambda: "stopped by SIGSTOP" in trace.read_text(), "the peer to take its locks")
    assert machine.status()[0]["running"]
    assert machine.publish(write_random(tmp_path / "v2", 1000, seed=2))["version"] == 2


@pytest.mark.parametrize("connection", [1, 2, 3, 4])
def test_a_peer_that_stops_meanwhile_does_not_fail_it(fleet, tmp_path, connection):
    machine, command, trace = fleet.machine().start(), fleet.machine(), tmp_path / "trace"
    trace.touch()
    *tracer, injection = stopping_after("connect", trace)
    line = [KESTREL, "publish", write_tree(tmp_path / "tree"), "--name", "maps", "--json", *machine.places[:6]]
    command.launch([*tracer, f"{injection}:when={connection}", *line])
    wait_until(lambda: "stopped by SIGSTOP" in trace.read_text(), "that connection")
    assert machine.stop() == 0
    assert command.stop(signal.SIGCONT) == 0, command.log()
    assert command.events("published")[0]["version"] == 1


def test_a_publication_whose_record_the_peer_drops_at_once_counts_as_ignored(fleet, tmp_path):
    rival, machine, command, trace = fleet.machine(), fleet.machine().start(), fleet.machine(), tmp_path / "trace"
    rival.publish(write_random(tmp_path / "rival", 1000), "maps", "--number", "5")
    trace.touch()
    ours = write_random(tmp_path / "ours", 1000, seed=2)
    line = [KESTREL, "publish", ours, "--name", "maps", "--json", *machine.places[:6]]
    command.launch([*stopping_after("/^rename", trace), *line])

    def run_until_renamed(name):
        """To the stop that follows the rename to that name."""
        while True:
            wait_until(lambda: "stopped by SIGSTOP" in trace.read_text().rpartition("rename")[2])
            if f'{name}"' in (seen := trace.read_text()):
                return
            command.process.send_signal(signal.SIGCONT)
            wait_until(lambda seen=seen: trace.read_text().count("rename") > seen.count("rename"))

    run_until_renamed("maps.next")
    rival.start(peers=[machine])
    machine.wait_for("complete", version=5)
    run_until_renamed("/ledger")
    wait_until(lambda: len(list(machine.state.glob("versions/*"))) == 1, "the peer to drop the record")
    wait_until(lambda: command.process.send_signal(signal.SIGCONT) or command.process.poll() is not None, "its end")
    assert command.wait_for_exit() == 1
    assert "the fleet will ignore this" in command.log()
    machine.wait_for_log("There is no go until you publish")
