"""An idle peer leaves a large tree alone, and still notices each way to change it."""

import ctypes
import mmap
import os
import select
import shutil
import signal
import subprocess

import pytest
from harness import wait_until

IN_OPEN = 0x20
FOLDERS, FILES = 10, 600  # so many that neither a calm copy's next survey nor the patrol comes within a test's patience
LAST = f"{FOLDERS - 1}/{FILES - 1}"


def wait_until_left_alone(folder):
    """Until the folder has gone unopened for longer than the pause between two surveys."""
    libc = ctypes.CDLL(None)
    with os.fdopen(libc.inotify_init(), "rb", buffering=0) as events:
        libc.inotify_add_watch(events.fileno(), bytes(folder), IN_OPEN)
        wait_until(lambda: not (select.select([events], [], [], 2.5)[0] and events.read(1 << 16)), "the peer to rest")


def write_tiles(top):
    for folder in range(FOLDERS):
        (top / str(folder)).mkdir(parents=True)
        for file in range(FILES):
            (top / f"{folder}/{file}").write_bytes(os.urandom(200 + folder))
    return top


def overwrite(path):
    before = path.stat()
    path.chmod(0o644)
    with path.open("r+b") as file:
        file.write(b"mine")
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def test_each_kind_of_change_is_noticed_by_a_peer_at_rest(fleet, tmp_path):
    source = fleet.source(write_tiles(tmp_path / "tiles"))
    laptop = fleet.machine().start(peers=[source])
    laptop.wait_for("complete")
    (tmp_path / "tiles/new").write_text("new")
    source.publish(tmp_path / "tiles")
    laptop.wait_for("complete", version=2)
    maps, [previous] = laptop.out / "maps", wait_until(lambda: list(laptop.out.glob(".kestrel/*.old")))

    def is_repaired(change, *arguments):
        wait_until_left_alone(maps / "0")
        count = len(laptop.events("complete"))
        change(*arguments)
        wait_until(lambda: len(laptop.events("complete")) > count)

    is_repaired(overwrite, previous / LAST)
    is_repaired((maps / "9/1-wal").write_text, "rows")

    # The copy is right, so nothing needs repair, but it is another folder.
    shutil.copytree(maps / "8", tmp_path / "copy")
    laptop.process.send_signal(signal.SIGSTOP)
    shutil.rmtree(maps / "8")
    (tmp_path / "copy").rename(maps / "8")
    laptop.process.send_signal(signal.SIGCONT)
    wait_until_left_alone(maps / "0")
    is_repaired(overwrite, maps / "8/2")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root may write a read-only file")
@pytest.mark.parametrize("mapped_first", [False, True])
def test_a_write_through_a_mapping_is_noticed_by_a_peer_at_rest(fleet, tmp_path, mapped_first):
    laptop = fleet.machine().start(peers=[fleet.source(write_tiles(tmp_path / "tiles"))])
    laptop.wait_for("complete")
    if not mapped_first:
        wait_until_left_alone(laptop.out / "maps/0")
    with (laptop.out / "maps" / LAST).open("r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        wait_until_left_alone(laptop.out / "maps/0")
        memory[:4] = b"mine"
        laptop.wait_for_log("a program still has it open")


def test_a_write_by_way_of_a_link_that_a_publisher_had_made_is_noticed_at_rest(fleet, tmp_path):
    os.link(write_tiles(tmp_path / "tiles") / LAST, tmp_path / "link")
    source = fleet.source(tmp_path / "tiles")
    wait_until_left_alone(tmp_path / "tiles/0")
    overwrite(tmp_path / "link")
    source.wait_for_log("differs from what was signed")


def test_a_publisher_at_rest_notices_that_a_folder_above_its_files_has_moved(fleet, tmp_path):
    source = fleet.source(write_tiles(tmp_path / "above/tiles"))
    wait_until_left_alone(tmp_path / "above/tiles/0")
    (tmp_path / "above").rename(tmp_path / "elsewhere")
    source.wait_for_log("is missing")


def test_a_peer_that_gets_no_watches_says_so_and_goes_on_looking(fleet, tmp_path):
    few = ["unshare", "-Ur", "sh", "-c", 'echo 8 > /proc/sys/user/max_inotify_watches && exec "$@"', "sh"]
    if subprocess.run([*few, "true"], check=False).returncode != 0:
        pytest.skip("it needs a user namespace")
    source, laptop = fleet.source(write_tiles(tmp_path / "tiles")), fleet.machine()
    laptop.launch([*few, *laptop.command(peers=[source])])
    laptop.wait_for_log("max_user_watches")
    overwrite(laptop.out / "maps" / LAST)
    wait_until(lambda: len(laptop.events("complete")) == 2)
