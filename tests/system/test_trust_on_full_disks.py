"""A full disk does not keep a machine from acting on a revocation, a key's replacement or a stick's withdrawal."""

import pytest
from harness import wait_until
from operating import enrol, event_of, id_of, publish, run_on
from small_disk import SmallDisk
from watching import own_cache  # noqa: F401


@pytest.fixture
def laptop(fleet):
    """Its state folder is on a disk that can be filled."""
    machine = enrol(fleet, "laptop")
    with SmallDisk(machine.folder / "disk", "16M") as machine.disk:
        machine.state = machine.folder / "disk/state"
        yield machine
        if machine.process is not None:
            machine.kill()


def run_peer(laptop, peers=()):
    home = ["env", f"XDG_STATE_HOME={laptop.folder}/disk/home"]
    laptop.launch([*laptop.disk.enter, *home, *laptop.command(peers=peers)])
    laptop.wait_for("listening")


def test_a_stick_is_sealed_against_a_machine_whose_revocation_found_the_disk_full(fleet, laptop, tmp_path):
    office, lost = enrol(fleet, "office"), enrol(fleet, "lost")
    lost.start(peers=[office.start()]).wait_for_log("connected to the fleet")
    lost.stop()
    publish(office, 1)
    run_peer(laptop, [office])
    laptop.wait_for("complete")
    laptop.disk.fill()
    run_on(office, "revoke", id_of(lost), "--key", fleet.key)
    laptop.wait_for("trust", revoked=1)
    run_on(laptop, "export", tmp_path / "stick", under=laptop.disk.enter)
    assert "sealed" in run_on(lost, "import", tmp_path / "stick", "--out", lost.out, code=2).stderr


def test_a_replacement_that_found_the_disk_full_outlasts_a_restart(fleet, laptop):
    office = enrol(fleet, "office")
    publish(office, 1)
    run_peer(laptop, [office.start()])
    laptop.wait_for("complete")
    laptop.disk.fill()
    recovery = fleet.key.with_name("recovery.key")
    run_on(office, "key", "replace", fleet.folder / "new.key", "--recovery", recovery, "--drop", "maps")
    laptop.wait_for("trust", replaced=1)
    wait_until(lambda: not (laptop.out / "maps").exists())
    laptop.stop()
    office.stop()
    laptop.disk.free()
    assert event_of(laptop, "key", "list", under=laptop.disk.enter)["replaced"]
    run_peer(laptop)
    wait_until(lambda: laptop.events("complete") or "is untrusted" in laptop.log())
    assert not (laptop.out / "maps").exists()


def test_a_stick_that_also_brings_a_setting_withdraws_from_a_full_disk(fleet, laptop, tmp_path):
    office = enrol(fleet, "office")
    out = laptop.folder / "disk/out"
    publish(office, 1)
    run_on(office, "export", tmp_path / "first")
    run_on(laptop, "import", tmp_path / "first", "--out", out, under=laptop.disk.enter)
    assert (laptop.disk.folder / "out/maps").exists()
    laptop.disk.fill()
    run_on(office, "set", "up=10mbit", "--key", fleet.key)
    run_on(office, "withdraw", "maps", "--key", fleet.key)
    run_on(office, "export", tmp_path / "second")
    run_on(laptop, "import", tmp_path / "second", "--out", out, under=laptop.disk.enter)
    assert not [path for path in (laptop.disk.folder / "out").rglob("maps") if path.is_file()]


def test_a_revocation_is_on_record_on_a_disk_that_was_nearly_full_from_the_start(fleet, laptop):
    office = enrol(fleet, "office")
    publish(office, 1)
    (laptop.disk.folder / "own").write_bytes(bytes(12 << 20))
    run_peer(laptop, [office.start()])
    laptop.wait_for("complete")
    laptop.disk.fill()
    run_on(office, "revoke", "ab" * 32, "--key", fleet.key)
    laptop.wait_for("trust", revoked=1)
    assert event_of(laptop, "key", "list", under=laptop.disk.enter)["revoked"]


def test_it_stays_on_record_when_a_later_start_sets_more_room_aside(fleet, laptop):
    test_a_revocation_is_on_record_on_a_disk_that_was_nearly_full_from_the_start(fleet, laptop)
    laptop.stop()
    room = laptop.disk.folder / "state/room-for-trust"
    before = room.read_bytes()
    laptop.disk.free()
    (laptop.disk.folder / "own").unlink()
    run_peer(laptop)
    wait_until(lambda: room.stat().st_size > len(before), "more room")
    assert room.read_bytes().startswith(before)
