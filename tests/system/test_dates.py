"""A file is dated after the one that it replaces, so that `cp -u` and `make` see the change."""

import os

import pytest
from harness import write_random
from held_link import HeldLink


@pytest.mark.parametrize("updated", [False, True])
def test_a_file_is_dated_after_the_edit_that_it_undoes(fleet, tmp_path, updated):
    write_random(tmp_path / "tree/other", 50_000, seed=9)
    source = fleet.source(write_random(tmp_path / "tree/records", 50_000).parent)
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete")
    peer.stop()
    path, other = peer.out / "maps/records", (peer.out / "maps/other").stat().st_mtime
    path.chmod(0o644)
    path.write_text("an edit")
    edited = path.stat().st_mtime + 600  # as on a share whose clock is ahead, so that load cannot hide the bug
    os.utime(path, (edited, edited))
    if updated:
        source.publish(write_random(tmp_path / "tree/records", 50_000, seed=2).parent)
    peer.start(peers=[source]).wait_for("complete", version=1 + updated)
    peer.stop()
    peer.verify()
    assert path.stat().st_mtime > edited
    assert (peer.out / "maps/other").stat().st_mtime == other


def test_dates_go_forward_after_a_fall_back(fleet, tmp_path):
    tiles = write_random(tmp_path / "tree/tiles", 1_000_000)
    source, relay, peer = fleet.source(tiles.parent), fleet.machine(), fleet.machine()
    relay.start(peers=[source]).wait_for("complete")
    relay.stop()
    source.publish(write_random(tmp_path / "next/tiles", 4_000_000, seed=2).parent)
    with HeldLink(source, 1_500_000) as link:
        peer.start(peers=[link]).wait_for("progress", lambda event: event["saved_bytes"], version=2)
        source.kill()
    relay.start(peers=[peer])
    peer.wait_for("complete", version=1)
    earlier = (peer.out / "maps/tiles").stat().st_mtime
    peer.stop()
    peer.start(peers=[source.start()]).wait_for("complete", version=2)
    assert (peer.out / "maps/tiles").stat().st_mtime > earlier
