"""Times do not show every write, so a reading counts only once the file's writer has gone."""

import mmap
import os
from contextlib import suppress
from pathlib import Path

import pytest
from harness import expect, known_bug, wait_until, write_random
from held_write import held_write
from mounted import mounted, run


def is_held_up_by(path, process):
    """Whether one of its threads waits, in a call on that file."""
    for thread in Path(f"/proc/{process.pid}/task").iterdir():
        with suppress(OSError, IndexError):
            fd = int((thread / "syscall").read_text().split()[1], 16)
            if ") D " in (thread / "stat").read_text() and Path(os.readlink(thread / f"fd/{fd}")) == path:
                return True
    return False


@pytest.mark.parametrize(
    ("kind", "flags"),
    [("ext4", 0), ("ext4", os.O_DIRECT), ("btrfs", 0), ("ntfs", 0)],
    ids=["ext4", "direct", "btrfs", "fuse"],
)
def test_a_write_that_is_under_way_at_the_start_is_waited_for(fleet, tmp_path, kind, flags):
    signed, peer = write_random(tmp_path / "tree/tiles", 100_001), fleet.machine()
    source = fleet.source(signed.parent)
    with mounted(kind, peer.out):
        peer.start(peers=[source]).wait_for("complete")
        peer.stop()
        with held_write(tiles := (peer.out / "maps/tiles").resolve(), flags) as finish:
            peer.start()
            wait_until(lambda: peer.events("complete") or is_held_up_by(tiles, peer.process), "the peer's reading")
            finish()
            wait_until(lambda: peer.events("complete") or peer.events("discarded"), "the peer's verdict")
            assert not peer.events("complete")
        peer.stop()


def test_a_file_whose_write_may_be_under_way_counts_only_once_it_is_closed(fleet, tmp_path):
    """Until a long write reaches the bytes that it changes, it looks just like this one."""
    signed = write_random(tmp_path / "tree/tiles", 100_001)
    peer = fleet.machine()
    peer.start(peers=[fleet.source(signed.parent)]).wait_for("complete")
    with open(peer.out / "maps/tiles", "r+b", buffering=0) as file:
        file.write(signed.read_bytes()[:1000])
        wait_until(lambda: "still has it open" in peer.log() or len(peer.events("complete")) > 1, "the peer's look")
        assert len(peer.events("complete")) == 1
        assert not peer.status()[0]["complete"]
    wait_until(lambda: len(peer.events("complete")) == 2, "the second reading")


def test_one_that_only_has_another_date_at_the_start_counts_while_it_is_open(fleet, tmp_path):
    peer = fleet.machine()
    peer.start(peers=[fleet.source(write_random(tmp_path / "tree/tiles", 1000).parent)]).wait_for("complete")
    peer.stop()
    (peer.out / "maps/tiles").touch()
    with open(peer.out / "maps/tiles", "r+b"):
        peer.start().wait_for("complete")


def test_a_mapped_file_on_an_overlay_in_memory_does_not_count_and_is_repaired(fleet, tmp_path):
    signed = write_random(tmp_path / "tree/tiles", 100_001)
    source, peer = fleet.source(signed.parent), fleet.machine()
    peer.out = tmp_path / "memory/out"
    with mounted("tmpfs", peer.out.parent), mounted("overlay", peer.out):
        peer.start(peers=[source]).wait_for("complete")
        with open(peer.out / "maps/tiles", "r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
            wait_until(lambda: not peer.status()[0]["complete"], "the peer to see the writer")
            pages[500] ^= 255
        wait_until(lambda: len(peer.events("complete")) == 2, "the repair")
        assert (peer.out / "maps/tiles").read_bytes() == signed.read_bytes()
        peer.stop()


@known_bug("an asynchronous direct write holds no lock while the drive has it")
def test_a_write_that_the_drive_finishes_late_does_not_overlap_the_check(fleet, tmp_path):
    """No call holds a write in the drive, so this takes its steps: the date first, and later the bytes."""
    signed, peer = write_random(tmp_path / "tree/tiles", 100_001), fleet.machine()
    source = fleet.source(signed.parent)
    with mounted("ext4", peer.out) as beneath:
        peer.start(peers=[source]).wait_for("complete")
        peer.stop()
        with open(os.open(peer.out / "maps/tiles", os.O_WRONLY | os.O_DIRECT), "wb") as writer:
            os.utime(writer.fileno())
            run("sync", "--file-system", peer.out)
            peer.start()
            wait_until(lambda: peer.events("complete") or "still has it open" in peer.log(), "the peer's verdict")
            with open(beneath / "image", "r+b") as image, mmap.mmap(image.fileno(), 0) as drive:
                while (start := drive.find(signed.read_bytes()[:1024])) >= 0:
                    drive[start : start + 1024] = bytes(1024)
            counts = peer.status()[0]["complete"]
        peer.wait_for("discarded")
        peer.stop()
    expect(not counts, "other bytes count until their writer closes the file")
