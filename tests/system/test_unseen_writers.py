"""The kernel gives a peer that is not root no lease on another user's file."""

import os

import pytest
from harness import wait_until, write_random
from mounted import BLIND
from trees import homes
from work import wait_for_kept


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
    assert wait_for_kept(peer, "table").read_bytes().endswith(b"late")


@pytest.mark.parametrize("name", ["mine", "folder/mine", "table"])
def test_another_users_open_file_stays_where_it_is_and_is_listed_at_once(fleet, tmp_path, name):
    source, peer = fleet.source(write_random(tmp_path / "tree/table", 1000).parent), fleet.machine()
    peer.start(peers=[source]).wait_for("complete")
    peer.stop()
    command = [*BLIND, *peer.command(peers=[source])]
    with write_random(peer.out / "maps" / name, 100).open("ab", buffering=0) as file:
        os.fchown(file.fileno(), 12345, -1)
        path = (peer.out / "maps" / name).resolve()
        early = path.read_bytes()
        peer.launch(command)
        for version in (2, 3):
            source.publish(write_random(tmp_path / "tree/table", 1000, seed=version).parent)
            peer.wait_for("complete", version=version)
        assert wait_for_kept(peer, name) == path
        peer.stop()
        file.write(b"late")
        inode = os.fstat(file.fileno()).st_ino

    for memo in peer.out.glob(".kestrel/*.boot"):
        memo.write_text("an earlier start of the machine")
    peer.launch(command)
    source.publish(write_random(tmp_path / "tree/table", 1000, seed=4).parent)
    peer.wait_for("complete", version=4)
    wait_until(lambda: len(homes(peer)) == 3, "the other old trees to go")
    assert wait_for_kept(peer, name) == path
    assert (path.stat().st_ino, path.read_bytes()) == (inode, early + b"late")
