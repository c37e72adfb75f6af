"""The barrier that other tests rely on does stop a peer, on the side of the call that they name."""

import os
import subprocess

import pytest
from harness import snapshot, write_tree


def test_a_peer_stands_before_and_after_the_call_that_shows_a_bundle(fleet, barrier, tmp_path):
    source, laptop = fleet.source(write_tree(tmp_path / "maps")), fleet.machine()
    top = laptop.out / "maps"
    before, after = barrier.before("rename symlink", top), barrier.after("rename symlink", top)
    laptop.start(peers=[source], env=barrier.env())
    assert top in before.wait()
    assert not os.path.lexists(top)
    assert not after.arrivals
    before.release()
    after.wait()
    assert snapshot(top) == snapshot(tmp_path / "maps")
    assert not laptop.events("complete")
    after.release()
    laptop.wait_for("complete")


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root to become another user")
def test_a_program_of_another_user_stops_at_the_call_that_is_counted(barrier):
    with barrier.before("open", "/dev/*", skip=1) as stop:
        program = subprocess.Popen([*barrier.under(), "cat", "/dev/null", "/dev/../dev/null"], user=65534)
        assert list(map(str, stop.wait())) == ["/dev/../dev/null"]
        assert program.poll() is None
    assert program.wait() == 0
