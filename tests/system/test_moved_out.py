"""An output folder that is moved, changed or away gives no wrong answer, and holds up nothing that does not need it."""

import shutil
import subprocess
from contextlib import contextmanager

import pytest
from harness import WITHOUT_OVERRIDE, kestrel, status_text, wait_until, write_random
from mounted import mounted, run
from small_disk import SmallDisk
from trees import kept, replaced


@contextmanager
def exfat_with(options, folder):
    image = folder.parent / "exfat.image"
    folder.mkdir()
    run("truncate", "--size=64M", image)
    run("mkfs.exfat", image)
    run("mount", "-t", "exfat-fuse", "-o", f"loop,{options}", image, folder)
    try:
        yield
    finally:
        run("umount", "--lazy", folder)


def move_without_links(folder, to):
    run("cp", "-rL", "--preserve=timestamps", folder, to)
    shutil.rmtree(folder)


def mode_of_door(machine):
    return (machine.out / "_versions/maps").stat().st_mode & 0o777


def begin(laptop, command):
    laptop.launch(command)
    laptop.wait_for("listening")
    wait_until(lambda: any(bundle["decoded_bytes"] for bundle in laptop.status()))
    laptop.stop()
    assert not laptop.events("complete")


def kill_in_switch(barrier, machine, publisher, files):
    """Publishes them, and kills that machine just after they have taken their place."""
    with barrier.after("exchange", machine.out / "maps") as switched:
        publisher.publish(files)
        switched.wait()
        machine.kill()
    assert (machine.out / "maps/a").read_bytes() == (files / "a").read_bytes()


def test_a_folder_with_an_older_version_is_not_taken_for_the_moved_newer_one(fleet, barrier, tmp_path):
    write_random(tmp_path / "tree/same", 100_000)
    source, laptop = fleet.source(write_random(tmp_path / "tree/doses", 1000).parent), fleet.machine()
    first = laptop.out
    laptop.start(peers=[source]).wait_for("complete")
    laptop.stop()
    laptop.out = tmp_path / "second"
    laptop.start(peers=[source]).wait_for("complete")
    source.publish(write_random(tmp_path / "tree/doses", 1000, seed=2).parent)
    laptop.wait_for("complete", version=2)
    laptop.stop()
    # As if the copy had kept the dates of the first folder's files.
    shutil.copystat(laptop.out / "maps/same", first / "maps/same")
    shutil.rmtree(laptop.out)
    laptop.out = first
    barrier.before("read", first / "_versions/*")
    laptop.launch(laptop.command(), env=barrier.env())
    shown = wait_until(lambda: next((s for s in laptop.status() if s["path"] != str(tmp_path / "second/maps")), None))
    assert not shown["complete"]


@pytest.mark.parametrize("lone", [False, True])
def test_a_copy_to_a_new_folder_that_a_kill_cut_short_is_not_taken_for_a_users_work(fleet, barrier, tmp_path, lone):
    signed = write_random(tmp_path / "tree/a", 3_000_000)
    source, laptop = fleet.source(signed if lone else signed.parent), fleet.machine()
    laptop.start(peers=[source]).wait_for("complete")
    for machine in (laptop, source):
        machine.stop()
    laptop.out = tmp_path / "new"
    with barrier.after("write", laptop.out / ".kestrel/maps@*") as begun:
        laptop.launch(laptop.command(), env=barrier.env())
        begun.wait()
        laptop.kill()
    laptop.start().wait_for("complete")
    laptop.stop()
    assert replaced(laptop) + kept(laptop) == []
    laptop.verify()


@pytest.mark.parametrize("whole", [True, False])
def test_a_private_bundle_that_is_moved_to_a_drive_with_no_modes_is_refused(fleet, held, tmp_path, whole):
    write_random(tmp_path / "tree/patients", 20_000_000).chmod(0o640)
    source, laptop = fleet.source(tmp_path / "tree"), fleet.machine()
    if whole:
        laptop.start(peers=[source]).wait_for("complete")
        laptop.stop()
    else:
        begin(laptop, laptop.command(peers=[link := held(source, 3_000_000)]))
        link.release()
    with mounted("exfat", tmp_path / "drive"):
        move_without_links(laptop.out, tmp_path / "drive/out")
        laptop.out = tmp_path / "drive/out"
        laptop.start(peers=[source])
        wait_until(lambda: "has no modes" in laptop.log() or laptop.events("complete"))
        laptop.stop()
        assert not laptop.events("complete")
        assert whole or laptop.status()[0]["decoded_bytes"] < 20_000_000


def test_a_private_bundle_is_refused_on_a_drive_with_no_modes_that_takes_its_folders_place(fleet, tmp_path):
    write_random(tmp_path / "tree/patients", 1000).chmod(0o640)
    source, laptop = fleet.source(tmp_path / "tree"), fleet.machine()
    laptop.out = tmp_path / "drive/out"
    laptop.start(peers=[source]).wait_for("complete")
    laptop.stop()
    old = laptop.out.rename(tmp_path / "old")
    with mounted("exfat", tmp_path / "drive"):
        move_without_links(old, laptop.out)
        laptop.start(peers=[source])
        wait_until(lambda: "has no modes" in (laptop.status()[0]["problem"] or "") or laptop.events("complete"))
        laptop.stop()
        assert not laptop.events("complete")
        assert not laptop.status()[0]["complete"]


def test_a_private_bundle_stays_complete_on_a_drive_that_lets_its_group_read_everything(fleet, tmp_path):
    write_random(tmp_path / "tree/patients", 1000).chmod(0o640)
    source, laptop = fleet.source(tmp_path / "tree"), fleet.machine()
    for folder in (laptop.out, tmp_path / "beneath"):
        folder.mkdir()
    run("bindfs", "--perms=g+rD,o-rwx", tmp_path / "beneath", laptop.out)
    try:
        for _ in range(2):
            laptop.start(peers=[source])
            wait_until(lambda: laptop.events("complete") or "has no modes" in laptop.log())
            laptop.stop()
            assert laptop.events("complete")
    finally:
        run("umount", "--lazy", laptop.out)


@pytest.mark.parametrize("version", [1, 2])
def test_what_was_closed_while_the_peer_was_stopped_is_closed_in_a_new_output_folder(fleet, held, tmp_path, version):
    write_random(tmp_path / "tree/public", 1000)
    source, laptop = fleet.source(write_random(tmp_path / "tree/patients", 1000, seed=2).parent), fleet.machine()
    link = held(source, 3_000_000)
    laptop.start(peers=[link]).wait_for("complete")
    laptop.stop()
    if version == 2:
        source.publish(write_random(tmp_path / "tree/film", 20_000_000).parent)
        source.wait_for("complete", version=2)
        laptop.start(peers=[link]).wait_for("progress", lambda e: e["saved_bytes"], version=2)
        laptop.stop()
    (laptop.out / "maps/patients").chmod(0o400)
    link.release()
    laptop.out = tmp_path / "new"
    laptop.start(peers=[source]).wait_for("complete", version=version)
    assert mode_of_door(laptop) == 0o700


def test_the_umask_of_a_former_drive_with_no_modes_closes_nothing(fleet, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "tree/public", 1000).parent), fleet.machine()
    drive = tmp_path / "drive"
    laptop.out = drive / "out"
    with mounted("exfat", drive) as beneath:
        laptop.start(peers=[source]).wait_for("complete")
        laptop.stop()
        run("cp", beneath / "image", tmp_path / "image")
    run("mount", "-t", "exfat-fuse", "-o", "loop,umask=077", tmp_path / "image", drive)
    try:
        assert (laptop.state / "links/maps/public").stat().st_mode & 0o777 == 0o700
        laptop.out = tmp_path / "new"
        laptop.start(peers=[source]).wait_for("complete")
        laptop.stop()
    finally:
        run("umount", "--lazy", drive)
    assert (mode_of_door(laptop), (laptop.out / "maps/public").stat().st_mode & 0o777) == (0o755, 0o444)


def test_nor_does_the_umask_that_it_had_while_the_peer_ran(fleet, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "tree/public", 1000).parent), fleet.machine()
    laptop.out = tmp_path / "drive/out"
    with exfat_with("umask=077", tmp_path / "drive"):
        laptop.start(peers=[source]).wait_for("complete")
        source.publish(write_random(tmp_path / "v2/public", 1000, 2).parent)
        laptop.wait_for("complete", version=2)
        laptop.stop()
        laptop.out = tmp_path / "new"
        laptop.start(peers=[source]).wait_for("complete")
        laptop.stop()
    assert (mode_of_door(laptop), (laptop.out / "maps/public").stat().st_mode & 0o777) == (0o755, 0o444)


def test_a_former_drive_that_has_modes_shows_what_was_closed_though_all_on_it_is_executable(fleet, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "tree/patients/a", 1000).parents[1]), fleet.machine()
    laptop.out = tmp_path / "drive/out"
    with mounted("bindfs", tmp_path / "drive"):
        laptop.start(peers=[source]).wait_for("complete")
        laptop.stop()
        run("chmod", "-R", "u+rwx", laptop.out)
        (laptop.out / "maps/patients").chmod(0o700)
        laptop.out = tmp_path / "new"
        laptop.start(peers=[source]).wait_for("complete")
        laptop.stop()
    assert mode_of_door(laptop) == 0o700


def test_a_private_bundle_is_refused_on_a_drive_that_lets_another_group_read_everything(fleet, tmp_path):
    write_random(tmp_path / "tree/patients", 1000).chmod(0o640)
    source, laptop = fleet.source(tmp_path / "tree"), fleet.machine()
    laptop.start(peers=[source]).wait_for("complete")
    laptop.stop()
    before = laptop.out.rename(tmp_path / "before")
    with exfat_with("gid=100,umask=027", laptop.out):
        run("cp", "-rL", "--preserve=timestamps", f"{before}/.", laptop.out)
        laptop.start(peers=[source])
        wait_until(lambda: laptop.events("complete") or "has no modes" in laptop.log())
        laptop.stop()
        assert not laptop.events("complete")


def test_a_late_drive_is_waited_for_though_the_folder_on_it_has_been_renamed(fleet, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "tree/a", 1000).parent), fleet.machine()
    drive = tmp_path / "drive"
    laptop.out = drive / "out"
    with mounted("bindfs", drive):
        laptop.start(peers=[source]).wait_for("complete")
        laptop.stop()
        laptop.out = laptop.out.rename(drive / "renamed")
    laptop.start(peers=[source])
    wait_until(lambda: "is not mounted" in laptop.log() or laptop.events("complete"))
    assert list(drive.iterdir()) == []
    with mounted("bindfs", drive):
        laptop.wait_for("complete")
        laptop.stop()
    assert laptop.events("progress")[-1]["packets_received"] == 0


@pytest.mark.parametrize("whole", [True, False])
def test_a_private_bundle_that_is_moved_to_a_fuse_drive_with_modes_keeps_its_progress(fleet, held, tmp_path, whole):
    write_random(tmp_path / "tree/patients", 20_000_000).chmod(0o640)
    source, laptop = fleet.source(tmp_path / "tree"), fleet.machine()
    if whole:
        laptop.start(peers=[source]).wait_for("complete")
        laptop.stop()
    else:
        begin(laptop, laptop.command(peers=[link := held(source, 3_000_000)]))
        link.release()
    source.stop()
    with mounted("bindfs", tmp_path / "drive"):
        subprocess.run(["mv", laptop.out, tmp_path / "drive/out"], check=True)
        laptop.out = tmp_path / "drive/out"
        laptop.start().wait_for("progress", lambda event: event["phase"] != "checking files")
        if whole:
            wait_until(lambda: laptop.events("complete") or laptop.events("discarded"))
        laptop.stop()
        assert not laptop.events("discarded")
        assert "is copied to the new output folder" not in laptop.log()


@pytest.mark.parametrize("withdraws", [False, True])
def test_a_publisher_serves_while_its_drive_is_away_though_it_once_had_another_folder(fleet, tmp_path, withdraws):
    first, office, laptop = fleet.source(write_random(tmp_path / "v1", 1000)), fleet.machine(), fleet.machine()
    for machine in (office, laptop):
        machine.start(peers=[first]).wait_for("complete")
        machine.stop()
    first.stop()
    office.out = tmp_path / "drive/out"
    with mounted("ext4", office.out.parent):
        office.publish(write_random(tmp_path / "v2", 1000, seed=2))
        office.start().wait_for("complete", version=2)
        office.stop()
    office.start()
    if withdraws:
        kestrel("withdraw", "maps", "--key", fleet.key, *office.places[:6])
    laptop.start(peers=[office]).wait_for("withdrawn" if withdraws else "complete", version=2 + withdraws)


def test_a_publisher_that_was_killed_in_a_switch_serves_while_its_drive_is_away(fleet, barrier, tmp_path):
    first, office = fleet.source(write_random(tmp_path / "v1/a", 1000).parent), fleet.machine()
    office.out = tmp_path / "drive/out"
    with mounted("ext4", office.out.parent):
        office.start(peers=[first], env=barrier.env()).wait_for("complete")
        first.stop()
        kill_in_switch(barrier, office, office, write_random(tmp_path / "v2/a", 1000, seed=2).parent)
    laptop = fleet.machine().start(peers=[office.start()])
    laptop.wait_for("complete", version=2)


def test_a_replaced_version_does_not_pass_for_installed_while_the_next_is_moved(fleet, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "tree/a", 1000).parent), fleet.machine()
    laptop.start(peers=[source]).wait_for("complete")
    source.publish(write_random(tmp_path / "tree/b", 1_000_000).parent)
    laptop.wait_for("complete", version=2)
    laptop.stop()
    laptop.out = tmp_path / "new"
    with SmallDisk(laptop.out) as disk:
        write_random(disk.folder / "ballast", 3_500_000)
        laptop.launch([*disk.enter, *laptop.command()])
        laptop.wait_for_log("too full")
        assert "v1" not in status_text(laptop)
        disk.free()
        assert laptop.wait_for("complete")["version"] == 2


def test_the_installed_version_is_copied_to_a_new_folder_while_its_update_is_on_the_way(fleet, held, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "tree/a", 8_000_000).parent), fleet.machine()
    (link := held(source)).release()
    laptop.start(peers=[link]).wait_for("complete")
    laptop.stop()
    source.publish(write_random(tmp_path / "tree/b", 20_000_000, seed=2).parent)
    link.hold(after=300_000)
    laptop.start(peers=[link]).wait_for("progress", version=2)
    laptop.stop()
    laptop.out = tmp_path / "new"
    laptop.start(peers=[link]).wait_for("complete", version=1, path=str(laptop.out / "maps"))
    link.release()
    laptop.wait_for("complete", version=2)
    laptop.verify()


def test_a_switch_in_a_former_folder_that_cannot_be_read_takes_the_peer_to_no_older_version(fleet, barrier, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "v1/a", 1000).parent), fleet.machine()
    laptop.start(peers=[source], env=barrier.env()).wait_for("complete")
    kill_in_switch(barrier, laptop, source, write_random(tmp_path / "v2/a", 1000, seed=2).parent)
    source.stop()
    laptop.out.chmod(0)
    laptop.out = tmp_path / "new"
    laptop.launch([*WITHOUT_OVERRIDE, *laptop.command()])
    assert laptop.wait_for("discarded")["version"] == 2  # after a minute
    source.start(peers=[laptop.wait_for("listening")["address"]])
    laptop.wait_for("complete", version=2)


def test_a_resumed_download_that_is_refused_keeps_no_room(fleet, held, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "maps/a", 20_000_000).parent), fleet.machine()
    with SmallDisk(laptop.out, "60M") as disk:
        begin(laptop, [*disk.enter, *laptop.command(peers=[link := held(source, 3_000_000)])])
        link.release()
        shutil.copytree(tmp_path / "maps", disk.folder / "maps")
        laptop.launch([*disk.enter, *laptop.command("--seed-from", laptop.out / "maps", peers=[source])])
        wait_until(lambda: laptop.status()[0]["problem"])
        source.publish(write_random(tmp_path / "books/a", 26_000_000, seed=2).parent, "books")
        laptop.wait_for("complete", name="books")
