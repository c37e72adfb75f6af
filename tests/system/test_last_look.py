"""A program may work in a replaced folder up to the very moment at which its files are deleted."""

import os
from contextlib import contextmanager, suppress

import pytest
from databases import tampered
from harness import kestrel, wait_until, write_random
from test_hidden_writers import WORK, holders


@contextmanager
def withdrawal_held_at(fleet, tmp_path, calls, how):
    """The peer is held in the first of these calls that names the file. Gives the peer and a handle on the folder."""
    source = fleet.source(write_random(tmp_path / "tree/records", 50_000).parent)
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete")
    folder = os.open(peer.out / "maps", os.O_RDONLY)
    with tampered(peer, calls, how) as entered:
        kestrel("withdraw", "maps", "--key", fleet.key, *source.places[:6])
        entered('records"')
        yield peer, folder
    os.close(folder)


def wait_until_pruned(peer):
    wait_until(lambda: not list(peer.out.glob(".kestrel/maps@*.old*")))


def test_a_write_just_before_a_replaced_file_is_removed_is_kept(fleet, tmp_path):
    with (
        withdrawal_held_at(fleet, tmp_path, "unlink,unlinkat,rmdir", "delay_enter=1s") as (_, folder),
        suppress(FileNotFoundError),
        open(os.open("records", os.O_WRONLY, dir_fd=folder), "wb", 0) as file,
    ):
        file.write(b"work")
        wait_until(lambda: not os.listdir(folder))
        assert os.fstat(file.fileno()).st_nlink > 0


def write_and_keep_the_date(folder):
    with open(os.open("records", os.O_WRONLY | os.O_CREAT, dir_fd=folder), "wb", 0) as file:
        before = os.fstat(file.fileno())
        file.write(WORK)
        os.utime(file.fileno(), ns=(before.st_atime_ns, before.st_mtime_ns))


def save_by_rename(folder):
    with open(os.open("draft", os.O_WRONLY | os.O_CREAT, dir_fd=folder), "wb") as file:
        file.write(WORK)
    os.rename("draft", "records", src_dir_fd=folder, dst_dir_fd=folder)


@pytest.mark.parametrize("save", [write_and_keep_the_date, save_by_rename])
def test_a_save_as_the_file_loses_its_name_is_set_aside(fleet, tmp_path, save):
    with withdrawal_held_at(fleet, tmp_path, "rename,unlink,rmdir", "delay_enter=1s") as (peer, folder):
        save(folder)
    wait_until(lambda: holders(peer.out / "_aside"))
    wait_until_pruned(peer)


def test_such_a_save_outlasts_a_kill_before_the_last_look(fleet, tmp_path):
    with withdrawal_held_at(fleet, tmp_path, "rename,unlink", "delay_enter=2s:delay_exit=2s") as (peer, folder):
        save_by_rename(folder)
        wait_until(lambda: not os.listdir(folder) or holders(peer.out / "_aside"))
        peer.process.kill()
    peer.wait_for_exit()
    peer.start()
    [kept] = wait_until(lambda: holders(peer.out / "_aside"))
    assert kept.endswith("/records")
    wait_until_pruned(peer)
