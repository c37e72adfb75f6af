"""The kernel gives a peer that is not root no lease on another user's file."""

import os

import pytest
from harness import wait_until, write_random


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
