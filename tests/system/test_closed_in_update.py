"""What the owner closes while the peer is busy with an update, or stuck, stays closed."""

import shutil

import pytest
from databases import tampered
from harness import wait_until, write_random
from mounted import run
from small_disk import SmallDisk
from test_versions import withdraw


@pytest.mark.parametrize("fate", ["saved over", "removed", "removed with its folder"])
def test_a_file_that_is_closed_during_an_update_need_not_last_until_the_switch(fleet, tmp_path, fate):
    source, laptop = fleet.source(write_random(tmp_path / "tree/patients", 1000).parent), fleet.machine()
    laptop.start("--down", "200kbit", peers=[source]).wait_for("complete")
    source.publish(write_random(tmp_path / "tree/film", 20_000_000).parent)
    laptop.wait_for("progress", lambda event: event["saved_bytes"] > 0, version=2)
    path = laptop.out / "maps/patients"
    path.chmod(0o400)
    wait_until(lambda: b"patients" in (laptop.state / "access/maps.record").read_bytes(), "the record")
    if fate == "saved over":
        write_random(tmp_path / "saved", 1000).rename(path)
    elif fate == "removed":
        path.unlink()
    else:
        shutil.rmtree(path.parent)
    laptop.stop()
    laptop.start(peers=[source]).wait_for("complete", version=2)
    assert [(laptop.out / "maps" / name).stat().st_mode & 0o777 for name in ("patients", "film")] == [0o400, 0o444]


def test_a_file_that_is_closed_while_its_version_is_stuck_is_restored_closed(fleet, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "tree/patients", 1000).parent), fleet.machine()
    path = laptop.out / "maps/patients"
    with SmallDisk(laptop.state) as disk:
        command = [*disk.enter, *laptop.command(peers=[source])]
        laptop.launch(command)
        laptop.wait_for("complete")
        laptop.stop()
        disk.fill()
        laptop.launch(command)
        laptop.wait_for("progress", phase="disk full")
        path.chmod(0o400)
        wait_until(lambda: b"patients" in (disk.folder / "access/maps.record").read_bytes(), "the record")
        path.unlink()
        disk.free()
        laptop.wait_for("complete")
        laptop.stop()
    assert path.stat().st_mode & 0o777 == 0o400


def test_what_is_closed_while_the_copy_is_read_again_is_recorded_at_once(fleet, tmp_path):
    write_random(tmp_path / "tree/film", 30_000_000)
    source, laptop = fleet.source(write_random(tmp_path / "tree/patients", 1000).parent), fleet.machine()
    laptop.start(peers=[source]).wait_for("complete")
    laptop.stop()
    beneath = laptop.out.rename(tmp_path / "beneath")
    (beneath / "maps/film").touch()
    laptop.out.mkdir()
    run("bindfs", "--read-rate=200k", beneath, laptop.out)
    try:
        laptop.start(peers=[source]).wait_for("progress", lambda event: event["uptime_s"] > 4, phase="checking files")
        (laptop.out / "maps/patients").chmod(0o400)
        wait_until(lambda: b"patients" in (laptop.state / "access/maps.record").read_bytes(), "the record")
        assert not laptop.events("complete")
    finally:
        laptop.kill()
        run("umount", "--lazy", laptop.out)


def test_a_folder_that_is_slow_to_list_does_not_starve_a_repair(fleet, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "tree/film", 60_000_000).parent), fleet.machine()
    laptop.start(peers=[source]).wait_for("complete")
    cache, film = write_random(laptop.out / "maps/cache/tile", 10).parent, laptop.out / "maps/film"
    with tampered(laptop, "getdents64", "delay_enter=1200ms", cache):
        film.unlink()
        wait_until(film.exists, "the repair")


def test_a_folder_that_was_closed_on_a_full_disk_and_then_removed_is_restored_closed(fleet, tmp_path):
    for number in range(200):
        write_random(tmp_path / f"tree/patients/the-notes-on-patient-{number}", 0)
    write_random(tmp_path / "tree/public", 1000)
    source, laptop = fleet.source(tmp_path / "tree"), fleet.machine()
    laptop.state, laptop.out = tmp_path / "disk/state", tmp_path / "disk/out"
    with SmallDisk(tmp_path / "disk") as disk:
        patients, command = disk.folder / "out/maps/patients", [*disk.enter, *laptop.command(peers=[source])]
        laptop.launch(command)
        laptop.wait_for("complete")
        laptop.stop()
        disk.fill()
        run("chmod", "-R", "go-rwx", patients)
        laptop.launch(command)
        wait_until((disk.folder / "state/unsaved-access@maps").exists)
        laptop.kill()
        shutil.rmtree(patients)
        disk.free()
        laptop.launch(command)
        wait_until(lambda: laptop.events("complete") and patients.exists())
        laptop.stop()
        assert {path.stat().st_mode & 0o077 for path in (patients, *patients.iterdir())} == {0}
        assert (patients.parent / "public").stat().st_mode & 0o777 == 0o444
        assert patients.parent.stat().st_mode & 0o777 == 0o755
        assert "closed to all other users" in laptop.log()


def test_a_folder_that_a_program_makes_anew_in_a_withdrawal_opens_nothing(fleet, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "tree/patients/list", 1000).parents[1]), fleet.machine()
    laptop.start(peers=[source]).wait_for("complete")
    patients = laptop.out / "maps/patients"
    patients.chmod(0o700)
    withdraw(source)
    laptop.wait_for("withdrawn")
    patients.mkdir(parents=True)
    source.publish(tmp_path / "tree")
    laptop.wait_for("complete", version=3)
    assert patients.stat().st_mode & 0o777 == 0o700
    patients.chmod(0o755)
    source.publish(write_random(tmp_path / "v4/patients/list", 1000, 2).parents[1])
    laptop.wait_for("complete", version=4)
    assert patients.stat().st_mode & 0o777 == 0o755


def test_a_file_that_was_closed_on_a_full_disk_and_then_saved_over_is_restored_closed(fleet, tmp_path):
    for number in range(200):
        write_random(tmp_path / f"tree/the-notes-on-patient-{number}", 10, number)
    signed = write_random(tmp_path / "tree/list", 1000).read_bytes()
    write_random(tmp_path / "tree/public", 1000, 2)
    source, laptop = fleet.source(tmp_path / "tree"), fleet.machine()
    laptop.state, laptop.out = tmp_path / "disk/state", tmp_path / "disk/out"
    with SmallDisk(tmp_path / "disk") as disk:
        file, command = disk.folder / "out/maps/list", [*disk.enter, *laptop.command(peers=[source])]
        laptop.launch(command)
        laptop.wait_for("complete")
        laptop.stop()
        disk.fill()
        run("chmod", "go-rwx", file, *file.parent.glob("the-notes-*"))
        laptop.launch(command)
        wait_until((disk.folder / "state/unsaved-access@maps").exists)
        laptop.kill()
        disk.free()
        file.unlink()
        file.write_text("edited")
        laptop.launch(command)
        wait_until(lambda: laptop.events("complete") and file.read_bytes() == signed)
        laptop.stop()
        assert file.stat().st_mode & 0o077 == 0
        assert file.with_name("public").stat().st_mode & 0o777 == 0o444
