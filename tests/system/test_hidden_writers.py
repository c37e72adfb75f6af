"""A granted lease does not prove everywhere that a file has no writer."""

import math
import os
import subprocess
import sys
import time

import pytest
from harness import PATIENCE_S, kestrel, wait_until, write_random
from mounted import BLIND, WITHOUT_LEASES, another_users_old_file, mapped, mounted, run
from test_field import on_a_worse_machine
from work import WORK, holders, wait_for_kept_work


def publish(fleet, machine, tree, *more, **options):
    places = ["--config", "/dev/null", "--fleet", fleet.file, "--state", machine.state, "--key", fleet.key]
    return kestrel("publish", tree, "--name", "maps", *places, *more, **options)


def update(source, peer, path, version):
    write_random(path, 50_000, seed=version)
    source.publish(path.parent)
    peer.wait_for("complete", version=version)


@pytest.mark.parametrize("kind", ["ntfs", "bindfs"])
def test_a_file_that_is_opened_while_an_update_is_fetched_outlasts_later_ones(fleet, held, tmp_path, kind):
    tree = write_random(tmp_path / "tree/records", 50_000).parent
    source, peer = fleet.source(tree), fleet.machine()
    link = held(source, math.inf)
    with mounted(kind, peer.out):
        peer.start(peers=[link]).wait_for("complete")
        write_random(tree / "tiles", 3_000_000)
        link.hold(after=1_000_000)
        source.publish(tree)
        wait_until(lambda: list(peer.out.glob(".kestrel/maps@*/records")))
        with open(peer.out / "maps/records", "r+b", buffering=0) as file:
            link.release()
            peer.wait_for("complete", version=2)
            for version in (3, 4, 5):
                update(source, peer, tree / "records", version)
            file.write(WORK)
        peer.stop()
        assert [path for path in holders(peer.out) if ".fuse_hidden" not in path.name]


def test_a_mapped_file_on_an_overlay_outlasts_updates(fleet, tmp_path):
    records = write_random(tmp_path / "tree/records", 50_000)
    source, peer = fleet.source(records.parent), fleet.machine()
    with mounted("overlay", peer.out):
        peer.start(peers=[source]).wait_for("complete")
        with mapped(peer.out / "maps/records") as write:
            for version in (2, 3, 4, 5):
                update(source, peer, records, version)
            write(WORK)
        wait_for_kept_work(peer)
        peer.stop()


def test_publish_refuses_a_mapped_file_on_an_overlay_and_takes_it_at_once_afterwards(fleet, tmp_path):
    machine = fleet.machine()
    with mounted("overlay", tmp_path / "tree"):
        with mapped(write_random(tmp_path / "tree/tiles", 50_000)):
            assert "open for writing" in publish(fleet, machine, tmp_path / "tree", code=2).stderr
        publish(fleet, machine, tmp_path / "tree")


def test_publish_refuses_a_file_that_has_just_been_written_on_the_far_side_of_a_share(fleet, tmp_path):
    with mounted("bindfs", tmp_path / "share") as server:
        write_random(server / "tiles", 50_000)
        assert "may still be on its way" in publish(fleet, fleet.machine(), tmp_path / "share", code=2).stderr


def test_where_writers_are_hidden_publish_goes_by_the_time_of_change_and_not_by_the_date(fleet, tmp_path):
    machine = fleet.machine()
    with another_users_old_file(tmp_path / "drive") as tiles:
        publish(fleet, machine, tiles, under=BLIND)
        with tiles.open("ab", buffering=0) as copying:
            copying.write(b"the first half")
            os.utime(tiles, (315_619_200,) * 2)  # as robocopy dates a file until it is whole
            assert "may still be on its way" in publish(fleet, machine, tiles, under=BLIND, code=2).stderr


@pytest.mark.parametrize("kind", ["ext4", "bindfs"])
def test_a_copy_that_has_stalled_out_of_sight_is_signed_only_if_the_operator_vouches_for_it(fleet, tmp_path, kind):
    machine, tiles = fleet.machine(), tmp_path / "drive/tiles"
    much_later = {"under": BLIND, "env": on_a_worse_machine("SHIM_DATE_AHEAD")}
    with mounted(kind, tiles.parent) as server:
        with (server / "tiles" if kind == "bindfs" else tiles).open("wb", buffering=0) as copying:
            os.fchown(copying.fileno(), 12345, -1)
            copying.write(b"the first half")
            assert "may have stalled" in publish(fleet, machine, tiles, code=2, **much_later).stderr
        assert "on its way" in publish(fleet, machine, tiles, "--assume-whole", under=BLIND, code=2).stderr
        publish(fleet, machine, tiles, "--assume-whole", **much_later)


def test_a_stalled_copy_is_refused_after_the_clock_has_stepped_forward(fleet, tmp_path):
    with mounted("ext4", tmp_path / "drive"), (tiles := tmp_path / "drive/tiles").open("wb", buffering=0) as copying:
        os.fchown(copying.fileno(), 12345, -1)
        copying.write(b"the first half")
        wait_until(lambda: time.time() > tiles.stat().st_ctime + 3)
        # Such a step also moves the date that the kernel gives for the machine's start, here to past the write.
        stepped = ["unshare", "--time", f"--boottime=-{int(time.clock_gettime(time.CLOCK_BOOTTIME))}", *BLIND]
        done = publish(fleet, fleet.machine(), tiles, code=2, under=stepped, env=on_a_worse_machine("SHIM_DATE_AHEAD"))
        assert "may have stalled" in done.stderr


def test_a_file_that_has_long_lain_on_a_share_is_published(fleet, tmp_path):
    share = tmp_path / "share"
    share.mkdir()
    with another_users_old_file(tmp_path / "drive") as tiles:
        run("bindfs", tiles.parent, share)
        try:
            publish(fleet, fleet.machine(), share / tiles.name)
        finally:
            run("umount", "--lazy", share)


def test_without_a_lease_publish_finds_a_stalled_writer_in_the_process_table(fleet, tmp_path):
    with another_users_old_file(tmp_path / "drive") as tiles, tiles.open("ab"):
        done = publish(fleet, fleet.machine(), tiles, under=WITHOUT_LEASES, code=2)
        assert "open for writing" in done.stderr


def test_publish_waits_for_a_file_server_to_give_up_its_lease(fleet, tmp_path):
    server = """import fcntl, os, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
fcntl.fcntl(os.open(sys.argv[1], os.O_RDWR), fcntl.F_SETLEASE, fcntl.F_WRLCK)
print(flush=True)
signal.sigwait([signal.SIGIO])"""
    tiles = write_random(tmp_path / "tree/tiles", 50_000)
    with subprocess.Popen([sys.executable, "-c", server, tiles], stdout=subprocess.PIPE) as holder:
        assert holder.stdout.readline()
        publish(fleet, fleet.machine(), tiles.parent)


@pytest.mark.parametrize("whose", ["installed", "published"])
def test_on_tmpfs_a_file_counts_only_without_a_writer_and_is_read_again_after_one(fleet, tmp_path, whose):
    with mounted("tmpfs", tmp_path / "memory"):
        # The peer's slow rereading would need longer for these than a test may take.
        for number in range(40 * PATIENCE_S + 500):
            write_random(tmp_path / f"memory/tree/a{number}", 2000, seed=number)
        path = write_random(tmp_path / "memory/tree/records", 50_000)
        machine = source = fleet.source(path.parent)
        if whose == "installed":
            machine = fleet.machine()
            machine.out = tmp_path / "memory/out"
            machine.start(peers=[source]).wait_for("complete")
            path = machine.out / "maps/records"
        with mapped(path):
            wait_until(lambda: not machine.status()[0]["complete"])
        wait_until(lambda: machine.status()[0]["complete"])
        with mapped(path) as write:
            write(WORK)
        if whose == "installed":
            wait_for_kept_work(machine)
        else:
            machine.wait_for_log("differs from what was signed")
        machine.stop()


def test_on_tmpfs_a_mapped_write_is_noticed_when_no_inotify_watch_is_left(fleet, tmp_path):
    script = 'echo 0 >/proc/sys/user/max_inotify_watches && exec "$@"'  # the limit of its own namespace
    for number in range(40 * PATIENCE_S + 500):  # too many for the slow rereading
        write_random(tmp_path / f"tree/a{number}", 2000, seed=number)
    source, peer = fleet.source(write_random(tmp_path / "tree/records", 50_000).parent), fleet.machine()
    with mounted("tmpfs", peer.out):
        peer.launch(["unshare", "--map-root-user", "sh", "-c", script, "sh", *peer.command(peers=[source])])
        peer.wait_for("complete")
        with mapped(peer.out / "maps/records"):
            wait_until(lambda: not peer.status()[0]["complete"])
        wait_until(lambda: peer.status()[0]["complete"])
        with mapped(peer.out / "maps/records") as write:
            write(WORK)
        wait_for_kept_work(peer)
        peer.stop()


def test_on_tmpfs_an_untouched_copy_is_reported_complete_once(fleet, tmp_path):
    source, peer = fleet.source(write_random(tmp_path / "tree/records", 50_000).parent), fleet.machine()
    with mounted("tmpfs", peer.out):
        peer.start(peers=[source]).wait_for("complete")
        time.sleep(6)  # for a few looks
        peer.stop()
    assert len(peer.events("complete")) == 1
