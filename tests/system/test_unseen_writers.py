"""The kernel gives a peer that is not root no lease on another user's file."""

import os
import shutil

import pytest
from harness import wait_until, write_random
from mounted import BLIND
from small_disk import SmallDisk


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs root to give a file away")
def test_a_file_that_may_have_a_writer_stays_until_the_machine_has_been_restarted(fleet, tmp_path):
    source, peer = fleet.source(write_random(tmp_path / "v1/table", 1000).parent), fleet.machine()
    command = ["setpriv", "--bounding-set=-lease,-sys_ptrace", *peer.command(peers=[source])]
    peer.launch(command)
    peer.wait_for("complete")
    os.chown(peer.out / "maps/table", 12345, -1)
    (peer.out / "maps/table").chmod(0o644)
    with (peer.out / "maps/table").open("ab") as file:
        for version in (2, 3):
            source.publish(write_random(tmp_path / f"v{version}/table", 1000, seed=version).parent)
            peer.wait_for("complete", version=version)
        peer.wait_for_log("cannot tell whether a program still has these files open")
        file.write(b"late")
    peer.stop()

    [memo] = peer.out.glob(".kestrel/*.boot")
    memo.write_text("an earlier start of the machine")
    peer.launch(command)
    [kept] = wait_until(lambda: list(peer.out.glob("_aside/*/table")))
    assert kept.read_bytes().endswith(b"late")


@pytest.mark.parametrize("name", ["mine", "folder/mine", "table"])
def test_another_users_open_file_outlasts_the_removal_of_what_was_set_aside(fleet, tmp_path, name):
    source, peer = fleet.source(write_random(tmp_path / "tree/table", 1000).parent), fleet.machine()
    peer.start(peers=[source]).wait_for("complete")
    peer.stop()
    command = [*BLIND, *peer.command(peers=[source])]
    with write_random(peer.out / "maps" / name, 100).open("ab", buffering=0) as file:
        os.fchown(file.fileno(), 12345, -1)
        early = (peer.out / "maps" / name).read_bytes()
        peer.launch(command)
        source.publish(write_random(tmp_path / "tree/table", 1000, seed=2).parent)
        peer.wait_for("complete", version=2)
        [shown] = wait_until(lambda: list(peer.out.glob(f"_aside/*/{name}")))
        peer.stop()
        assert shown.read_bytes() == early
        shutil.rmtree(peer.out / "_aside")
        file.write(b"late")
        inode = os.fstat(file.fileno()).st_ino

    for memo in peer.out.glob(".kestrel/*.boot"):
        memo.write_text("an earlier start of the machine")
    peer.launch(command)
    [kept] = wait_until(lambda: list(peer.out.glob(f"_aside/*/{name}")))
    assert (kept.stat().st_ino, kept.read_bytes()) == (inode, early + b"late")


def test_no_copy_of_another_users_file_takes_much_of_the_free_room(fleet, tmp_path):
    source, peer = fleet.source(write_random(tmp_path / "tree/table", 1000).parent), fleet.machine()
    with SmallDisk(peer.out, "64M") as disk:
        peer.launch([*disk.enter, *BLIND, *peer.command(peers=[source])])
        peer.wait_for("complete")
        os.chown(write_random(disk.folder / "maps/mine", 20_000_000), 12345, -1)
        source.publish(write_random(tmp_path / "tree/table", 1000, seed=2).parent)
        peer.wait_for_log("They move to _aside once this machine has been restarted")
        peer.stop()
        assert [path.relative_to(disk.folder).parts[0] for path in disk.folder.rglob("mine")] == [".kestrel"]
