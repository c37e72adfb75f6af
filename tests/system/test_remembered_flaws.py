"""A copy that is known to be wrong, unreadable or out of its place does not count."""

import os
import signal

import pytest
from harness import wait_until, write_random
from mounted import run
from operating import run_on
from test_medium import laptop_on, make_volume  # noqa: F401

# ruff: noqa: F811


def test_what_verify_finds_with_the_peer_stopped_holds_until_the_files_are_read_again(fleet, tmp_path):
    signed = write_random(tmp_path / "tree/doses", 5000)
    source, laptop = fleet.source(signed.parent), fleet.machine()
    laptop.start(peers=[source]).wait_for("complete")
    laptop.stop()
    for seed, code in ((2, 1), (1, 0), (2, 1)):
        write_random(laptop.out / "maps/doses", 5000, seed)
        laptop.verify(code=code)
        assert laptop.status()[0]["complete"] == (code == 0)
    laptop.start(peers=[source]).wait_for("complete")
    laptop.stop()
    assert laptop.status()[0]["complete"]


def test_so_it_does_if_the_peer_was_just_stopping(fleet, barrier, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "tree/doses", 5000).parent), fleet.machine()
    laptop.start(peers=[source], env=barrier.env()).wait_for("complete")
    with barrier.before("close", laptop.state / "running") as stopping:
        laptop.process.terminate()
        stopping.wait()
        write_random(laptop.out / "maps/doses", 5000, 2)
        laptop.verify(code=1)
    laptop.wait_for_exit()
    assert not laptop.status()[0]["complete"]


def test_and_if_the_disk_has_no_room_for_a_new_file(make_volume, fleet, tmp_path):
    laptop = laptop_on(volume := make_volume(inodes=100), fleet, with_state=True)
    laptop.start(peers=[fleet.source(write_random(tmp_path / "tree/doses", 5000).parent)]).wait_for("complete")
    laptop.stop()
    write_random(laptop.out / "maps/doses", 5000, 2)
    while free := os.statvfs(volume.folder).f_ffree:
        (volume.folder / str(free)).touch()
    laptop.verify(code=1)
    assert not laptop.status()[0]["complete"]


def freeze_once_complete(machine):
    wait_until(lambda: machine.status()[0]["complete"])
    machine.process.send_signal(signal.SIGSTOP)
    os.waitpid(machine.process.pid, os.WUNTRACED)


@pytest.mark.parametrize("finder", ["verify", "export"])
def test_and_if_it_was_frozen_and_is_then_killed(fleet, tmp_path, finder):
    source, laptop = fleet.source(write_random(tmp_path / "tree/doses", 5000).parent), fleet.machine()
    laptop.start(peers=[source]).wait_for("complete")
    freeze_once_complete(laptop)
    write_random(laptop.out / "maps/doses", 5000, 2)
    run_on(laptop, finder, *([tmp_path / "stick"] if finder == "export" else []), code=1)
    assert not laptop.status()[0]["complete"]
    laptop.kill()
    assert not laptop.status()[0]["complete"]


@pytest.mark.parametrize("copy", ["installed", "published"])
def test_but_a_peer_that_was_only_paused_judges_for_itself(fleet, tmp_path, copy):
    file = write_random(tmp_path / "tree/doses", 5000)
    machine = fleet.source(file.parent)
    if copy == "installed":
        source, machine = machine, fleet.machine()
        machine.start(peers=[source]).wait_for("complete")
        source.stop()
        file = machine.out / "maps/doses"
    freeze_once_complete(machine)
    away = file.rename(tmp_path / "away")
    machine.verify(code=1)
    away.rename(file)
    machine.process.send_signal(signal.SIGCONT)
    wait_until(lambda: machine.status()[0]["complete"])
    assert not list(machine.state.glob("versions/*/flawed"))
    machine.stop()
    assert not machine.events("discarded")


def test_that_finding_stays_until_the_ledger_has_it_also_while_an_update_waits(fleet, held, barrier, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "tree/doses", 5000).parent), fleet.machine()
    laptop.start(peers=[held(source, 500_000)]).wait_for("complete")
    source.publish(write_random(tmp_path / "other/tiles", 5_000_000).parent)
    wait_until(lambda: len(list(laptop.state.glob("versions/*/ledger"))) == 2, "the update to be on record")
    for machine in (laptop, source):
        machine.stop()
    write_random(laptop.out / "maps/doses", 5000, 2)
    laptop.verify(code=1)
    [mark] = laptop.state.glob("versions/*/flawed")
    with barrier.after("unlink", mark) as unmarked:
        laptop.start(env=barrier.env())
        unmarked.wait()
        assert b"maps/doses" in mark.with_name("ledger").read_bytes()


def test_a_copy_on_a_drive_that_has_shut_down_is_incomplete(make_volume, fleet, tmp_path):
    (tmp_path / "tree").mkdir()
    (tmp_path / "tree/flag").touch()  # which gives the patrol nothing to read
    laptop = laptop_on(volume := make_volume(), fleet)
    laptop.start(peers=[fleet.source(tmp_path / "tree")]).wait_for("complete")
    wait_until(lambda: laptop.status()[0]["complete"])
    volume.cut_power()
    wait_until(lambda: not laptop.status()[0]["complete"], "the peer to notice")


def test_a_commands_work_is_synced_on_a_disk_that_it_has_made_writable(make_volume, fleet, tmp_path):
    signed, volume = write_random(tmp_path / "program", 5000), make_volume()
    run("mount", "-o", "remount,ro", volume.folder)
    hook = f'mount -o remount,rw {volume.folder} && cp "$KESTREL_PATH" {volume.folder}'
    laptop = fleet.machine().start("--on-complete", hook, "--exit-when-complete", peers=[fleet.source(signed)])
    assert laptop.wait_for_exit() == 0
    volume.cut_power()
    volume.unmount()
    volume.mount()
    assert (volume.folder / "maps").read_bytes() == signed.read_bytes()


def test_the_link_is_made_again_while_an_update_cannot_be_had(fleet, held, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "tree/doses", 5000).parent), fleet.machine()
    laptop.start(peers=[held(source, 500_000)]).wait_for("complete")
    source.publish(write_random(tmp_path / "tree/tiles", 5_000_000).parent)
    wait_until(lambda: laptop.status()[0]["version"] == 2)
    for machine in (laptop, source):
        machine.stop()
    (laptop.out / "maps").rename(laptop.out / "maps-old")
    laptop.start()
    wait_until((laptop.out / "maps/doses").exists, "the link")
