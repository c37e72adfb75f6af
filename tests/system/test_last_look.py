"""A program may work in a replaced folder up to the very moment at which its files are deleted."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
from databases import Site, commit_and_die
from harness import wait_until, write_random
from trees import replaced
from work import WORK, old_files, wait_for_kept, wait_for_kept_work, withdraw


@contextmanager
def withdrawal_held_before(fleet, barrier, tmp_path, calls):
    """The peer is held before the first of these calls that names the file. Gives it and a handle on the folder."""
    source = fleet.source(write_random(tmp_path / "tree/records", 50_000).parent)
    peer = fleet.machine().start(peers=[source], env=barrier.env())
    peer.wait_for("complete")
    folder = os.open(peer.out / "maps", os.O_RDONLY)
    with barrier.before(calls, peer.out / "_versions/*records") as stop:
        withdraw(source)
        stop.wait()
        yield peer, folder, stop
    os.close(folder)


def test_a_write_just_before_a_replaced_file_is_removed_is_kept(fleet, barrier, tmp_path):
    with withdrawal_held_before(fleet, barrier, tmp_path, "unlink") as (peer, folder, _):
        write_and_keep_the_date(folder)
    assert wait_for_kept_work(peer) == old_files(peer)


def write_and_keep_the_date(folder):
    with open(os.open("records", os.O_WRONLY | os.O_CREAT, dir_fd=folder), "wb", 0) as file:
        before = os.fstat(file.fileno())
        file.write(WORK)
        os.utime(file.fileno(), ns=(before.st_atime_ns, before.st_mtime_ns))


def is_waited_for(inode):
    return any("BREAKING" in line and f":{inode} " in line for line in Path("/proc/locks").read_text().splitlines())


def save_by_rename(folder):
    with open(os.open("draft", os.O_WRONLY | os.O_CREAT, dir_fd=folder), "wb") as file:
        file.write(WORK)
    os.rename("draft", "records", src_dir_fd=folder, dst_dir_fd=folder)


@pytest.mark.parametrize("save", [write_and_keep_the_date, save_by_rename])
def test_a_save_as_the_file_loses_its_name_is_kept(fleet, barrier, tmp_path, save):
    with (
        ThreadPoolExecutor() as program,
        withdrawal_held_before(fleet, barrier, tmp_path, "rename unlink") as (peer, folder, stop),
    ):
        inode = os.stat("records", dir_fd=folder).st_ino
        saving = program.submit(save, folder)
        wait_until(lambda: saving.done() or is_waited_for(inode), "the save to end, or to meet the peer's lease")
        stop.release()
        saving.result()
    wait_until(lambda: wait_for_kept_work(peer) == old_files(peer) == [replaced(peer)[0] / "records"])


def test_a_log_that_turns_up_as_its_database_loses_its_name_keeps_it(fleet, barrier):
    """Its program has committed since the peer last looked for a log, and has died."""
    site = Site(fleet, under=barrier.under())
    old, twin = site.database.resolve(), shutil.copy(site.signed, fleet.folder / "twin")
    commit_and_die(twin, "mine")
    with barrier.before("rename unlink", old) as stop:
        site.withdraw()
        stop.wait()
        shutil.copy(f"{twin}-wal", f"{old}-wal")
    wait_for_kept(site.peer, "notes-wal")
    assert site.withdrawn_rows() == {"mine"}


def test_such_a_save_outlasts_a_kill_before_the_last_look(fleet, barrier, tmp_path):
    with (
        withdrawal_held_before(fleet, barrier, tmp_path, "rename unlink") as (peer, folder, stop),
        barrier.after("rename unlink", peer.out / "_versions/*records") as moved,
    ):
        save_by_rename(folder)
        stop.release()
        moved.wait()
        peer.kill()
    peer.start()
    wait_until(lambda: wait_for_kept_work(peer) == old_files(peer) == [replaced(peer)[0] / "records"])
