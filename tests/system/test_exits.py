"""An exit code of 0 needs a confirmation, and a peer that ends has said all that it had to say."""

import contextlib
import fcntl
import json
import os
import signal
import socket
import subprocess

import pytest
from commands_that_wait import gate, until  # noqa: F401
from harness import KESTREL, PATIENCE_S, events_in, kestrel, wait_until, write_random
from small_disk import SmallDisk
from test_fleet import ask_json, join
from test_go import dead_contact  # noqa: F401
from test_lan import plug_in  # noqa: F401
from test_run_options import full_pipe

# ruff: noqa: F811

EXIT = "--exit-when-complete"


@pytest.fixture
def office(fleet, tmp_path):
    return fleet.source(write_random(tmp_path / "v1", 100_000), "--name", "office")


@pytest.fixture
def laptop(fleet, office):
    """It has the bundle, and is off."""
    machine = join(fleet, office, "laptop", EXIT)
    assert machine.wait_for_exit() == 0
    return machine


def give_it_time(machine, seconds):
    """A busy machine can only make a wrong exit come later, which passes."""
    with contextlib.suppress(subprocess.TimeoutExpired):
        pytest.fail(f"it ended with {machine.process.wait(seconds)}:\n{machine.log()}")


def test_a_laptop_that_finds_nobody_gives_1_even_with_no_contacts(office, laptop):
    office.stop()
    assert laptop.start(EXIT).wait_for_exit() == 1
    assert "no peer answered" in laptop.log()


def test_a_laptop_that_is_stopped_while_it_searches_gives_1(office, laptop):
    office.stop()
    laptop.start(EXIT).wait_for("complete")
    assert laptop.stop() == 1


def test_a_fleet_whose_bundles_are_all_withdrawn_gives_1(fleet, office):
    kestrel("withdraw", "maps", "--key", fleet.key, *office.places[:6])
    office.wait_for("withdrawn")
    blank = join(fleet, office, "blank", EXIT)
    assert blank.wait_for_exit() == 1
    assert "every bundle has been withdrawn" in blank.log()


def test_a_laptop_with_no_first_contacts_does_not_take_an_outdated_neighbours_word(fleet, office, tmp_path):
    neighbour = fleet.machine()
    kestrel("export", tmp_path / "stick", *office.places[:6])
    kestrel("import", tmp_path / "stick", *neighbour.places)
    office.publish(write_random(tmp_path / "v2", 100_000, seed=2))
    laptop = fleet.machine().start(EXIT)
    neighbour.start(peers=[laptop])
    laptop.wait_for("complete", version=1)
    assert laptop.wait_for_exit() == 1, "it gave 0 on the old version"


def test_a_first_contact_counts_when_it_is_met_at_its_lan_address(fleet, plug_in, tmp_path):
    relays_host, laptops_host = plug_in("192.168.7.1/24"), plug_in("192.168.7.2/24")
    office = fleet.machine()
    office.publish(write_random(tmp_path / "v1", 1000))
    relays_host.start(office, listen="127.0.0.1:7401")
    relay = relays_host.start(fleet.machine(), peers=["127.0.0.1:7401"])
    relay.wait_for("complete")
    relay.stop()
    office.stop()
    relays_host.start(relay)
    relays_host.ip("addr add 198.51.100.1/32 dev lo")

    gate = tmp_path / "gate"
    laptop = laptops_host.start(fleet.machine(), EXIT, "--on-complete", until(gate), peers=["198.51.100.1:7400"])
    try:
        laptop.wait_for("complete")  # over the LAN, since there is no route to the other address yet
        laptops_host.ip("route add default via 192.168.7.1")
        wait_until(lambda: laptop.status()[0]["in_touch"])
    finally:
        gate.touch()
    assert laptop.wait_for_exit() == 0


def test_a_second_signal_ends_a_peer_that_waits_at_the_finish_line(office, laptop, gate, dead_contact):
    office.stop()
    laptop.start(EXIT, "--on-complete", f"[ $KESTREL_ATTEMPT = 1 ] && exit 1; {until(gate)}", peers=[dead_contact])
    laptop.wait_for_log("no peer answered")
    wait_until(lambda: laptop.process.send_signal(signal.SIGTERM) or laptop.process.poll() is not None, "it to end")


def test_a_reader_that_comes_late_gets_every_event(fleet, office):
    reading, writing = full_pipe()
    machine = fleet.machine()
    machine.launch(machine.command(EXIT, peers=[office]), stdout=writing)
    os.close(writing)
    wait_until((machine.out / "maps").exists)
    give_it_time(machine, 6)
    with os.fdopen(reading) as pipe:
        assert events_in(pipe.read().strip(), "complete")
    assert machine.wait_for_exit() == 0


@pytest.mark.parametrize("restart", [False, True])
def test_a_full_disk_cuts_no_event_and_hides_no_loss(office, laptop, tmp_path, restart):
    office.stop()
    with SmallDisk(tmp_path / "log") as disk, (path := disk.folder / "events").open("ab", buffering=0) as file:
        laptop.launch(laptop.command(), stdout=file)
        wait_until(lambda: '"complete"' in path.read_text())
        file.write(b"\n" * ((-path.stat().st_size - 20) % os.fstat(file.fileno()).st_blksize))
        disk.fill()
        (laptop.out / "maps").resolve().unlink()
        wait_until(lambda: laptop.status()[0]["decoded_bytes"] == 0)
        if restart:
            laptop.stop()
        disk.free()
        if restart:
            laptop.launch(laptop.command(), stdout=file)
        wait_until(lambda: '{"event":"discarded"' in path.read_text() and path.read_text().count('"progress"') > 2)
        laptop.stop()
        events = [json.loads(line) for line in path.read_text().splitlines() if line]
    assert any(event["event"] == "discarded" and event["bytes"] == 100_000 for event in events)


@pytest.mark.parametrize("command", [["status"], ["verify"], ["fleet", "--expect", "1", "--wait"]])
def test_an_answer_that_cannot_be_written_is_no_success(office, command):
    line = [KESTREL, *command, *office.places[:6], "--json"]
    with open("/dev/full", "w") as full:
        done = subprocess.run(line, stdout=full, stderr=subprocess.PIPE, text=True, timeout=PATIENCE_S, check=False)
    assert done.returncode == 1
    assert "standard output" in done.stderr


def test_the_fleet_hears_of_a_command_that_succeeds_during_a_stop(fleet, office, gate, tmp_path):
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(str(tmp_path / "n"))
        manager.settimeout(PATIENCE_S)
        options = ["--name", "laptop", "--on-complete", f"touch {tmp_path}/begun; {until(gate)}"]
        machine = fleet.machine()
        machine.start(*options, peers=[office], env={**os.environ, "NOTIFY_SOCKET": str(tmp_path / "n")})
        wait_until((tmp_path / "begun").exists)
        machine.process.send_signal(signal.SIGTERM)
        assert [manager.recv(100), manager.recv(100)] == [b"READY=1", b"STOPPING=1"]
    gate.touch()
    assert machine.wait_for_exit() == 0
    assert ask_json(fleet, office, "--expect", "9", code=1)["verified"] == 2


def test_a_command_that_changes_a_file_gives_1(office, laptop):
    hook = 'chmod u+w "$KESTREL_PATH"; echo more >> "$KESTREL_PATH"'
    assert laptop.start(EXIT, "--on-complete", hook, peers=[office]).wait_for_exit() == 1


@pytest.mark.parametrize("end", ["stop", "kill"])
def test_a_full_disk_without_fallocate_cuts_no_event(office, tmp_path, end):
    office.stop()
    refuse = ["-e", "trace=fallocate", "-e", "inject=fallocate:error=EOPNOTSUPP"]
    with SmallDisk(tmp_path / "log") as disk, (path := disk.folder / "events").open("ab", buffering=0) as file:
        file.write(b"\n" * (os.fstat(file.fileno()).st_blksize - 20))
        disk.fill()
        command = office.command("--on-complete", f"touch {tmp_path}/begun")
        office.launch(["strace", "-D", "-f", "--seccomp-bpf", "-o", "/dev/null", *refuse, *command], stdout=file)
        wait_until((tmp_path / "begun").exists)
        getattr(office, end)()
        assert path.read_text().endswith("\n"), "the last line is cut"


@pytest.mark.parametrize(("left", "kept"), [('{"event":"prog', []), ('{"ev', []), ("a note", ["a note"])])
def test_no_event_is_joined_to_a_line_that_was_cut(office, laptop, tmp_path, left, kept):
    (path := tmp_path / "events").write_text("earlier\n" + left)
    with path.open("ab") as file:
        laptop.launch(laptop.command(EXIT, peers=[office]), stdout=file)
    assert laptop.wait_for_exit() == 0
    lines = path.read_text().splitlines()
    assert lines[: 1 + len(kept)] == ["earlier", *kept]
    assert json.loads(lines[1 + len(kept)])["event"] == "listening"


def test_a_peer_whose_events_are_never_read_gives_1(office, laptop):
    reader, writer = os.pipe()
    with open(reader, "rb"), open(writer, "wb", buffering=0) as pipe:
        pipe.write(b"\n" * fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ))
        laptop.launch(laptop.command(EXIT, peers=[office]), stdout=pipe)
        assert laptop.wait_for_exit() == 1
    assert "did not take all the events" in laptop.log()


def test_a_peer_whose_events_cannot_be_written_gives_1(office, laptop):
    with open("/dev/full", "w") as full:
        laptop.launch(laptop.command(EXIT, peers=[office]), stdout=full)
    assert laptop.wait_for_exit() == 1
    assert "cannot write to standard output" in laptop.log()


@pytest.mark.parametrize("has_contacts", [True, False])
def test_a_fleet_with_two_publishers_confirms(fleet, office, tmp_path, has_contacts):
    camp, laptop = fleet.machine(), fleet.machine()
    camp.publish(write_random(tmp_path / "notes", 1000), "notes")
    camp.start(peers=[office]).wait_for("complete", name="maps")
    laptop.start(EXIT, peers=[camp] * has_contacts)
    fleet.machine().start(peers=[laptop, camp])
    assert laptop.wait_for_exit() == 0


@pytest.fixture
def camp(fleet, office, tmp_path):
    """It publishes the notes, knows the office's maps, and is off."""
    machine = fleet.machine()
    machine.publish(write_random(tmp_path / "notes", 1000), "notes")
    machine.start(peers=[office]).wait_for("complete", name="maps")
    office.wait_for("complete", name="notes")
    machine.stop()
    return machine


def remember(machine, *others):
    """It will dial them, though they are not its first contacts."""
    machine.state.mkdir(mode=0o700, parents=True, exist_ok=True)
    addresses = "".join(f"{other.address}\n" for other in others)
    (machine.state / "contacts").write_text(f"kestrel addresses 1\n{addresses}")


@pytest.mark.parametrize("asker", ["laptop", "camp"])
def test_two_publishers_confirm_together_in_a_fleet_without_first_contacts(fleet, office, camp, asker):
    office.stop()
    remember(camp, office.start())
    machine = camp
    if asker == "laptop":
        remember(machine := fleet.machine(), camp.start())
    assert machine.start(EXIT).wait_for_exit() == 0


def test_a_relay_confirms_nothing_while_a_contacts_name_gives_no_address(fleet, office, laptop, gate, tmp_path):
    relay = join(fleet, office, "relay")
    relay.wait_for("complete")
    relay.stop()
    office.stop()
    (names := tmp_path / "nsswitch.conf").write_text("hosts: files\n")
    without_dns = ["unshare", "-m", "sh", "-c", f'mount --bind {names} /etc/nsswitch.conf && exec "$@"', "sh"]
    laptop.start(EXIT, "--on-complete", until(gate), peers=[relay])
    relay.launch([*without_dns, *relay.command(peers=["office.invalid:7400", relay], listen=relay.address)])
    laptop.wait_for_log("connected to the fleet")
    gate.touch()
    assert laptop.wait_for_exit() == 1


def test_a_withdrawal_that_comes_while_the_peer_leaves_gives_no_0(fleet, office, barrier):
    laptop = fleet.machine()
    with barrier.before("unlink", laptop.state / "control", skip=1) as leaving:  # the first is at its start
        laptop.start(EXIT, peers=[office], env=barrier.env())
        leaving.wait()
        with barrier.after("rename", laptop.out / "maps") as removed:
            kestrel("withdraw", "maps", "--key", fleet.key, *laptop.places[:6])
            removed.wait()
    assert laptop.wait_for_exit() == 1
    assert "while this peer was leaving" in laptop.log()


def test_a_peer_ends_without_exit_handlers_since_it_has_threads_that_it_never_joins(fleet, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "maps", 1000)), fleet.machine()
    laptop.start("--exit-when-complete", peers=[source], env={**os.environ, "LD_DEBUG": "files"})
    assert laptop.wait_for_exit() == 0
    assert "calling init: " in laptop.log()
    assert "calling fini: " not in laptop.log()
