"""A program may make `OUT/NAME` in the very moment at which the peer has seen that name free."""

from contextlib import nullcontext

import pytest
from databases import tampered
from harness import expect, known_bug, write_random
from mounted import mounted
from test_hidden_writers import WORK, holders

ON_EXFAT = pytest.param("exfat", marks=known_bug("some drives cannot refuse to rename over a file"))


@pytest.mark.parametrize("drive", [None, ON_EXFAT])
def test_a_file_that_is_saved_just_before_the_signed_one_takes_its_name_is_kept(fleet, tmp_path, drive):
    source, peer = fleet.machine(), fleet.machine()
    source.publish(write_random(tmp_path / "v1", 1000))
    [version] = (source.state / "versions").iterdir()
    staged = peer.out / f".kestrel/maps@{version.name[:16]}"
    with mounted(drive, peer.out) if drive else nullcontext():
        peer.start()
        # It is held in the call that the drive does not refuse.
        with tampered(peer, "rename" if drive else "/^rename", "delay_enter=100s", staged) as entered:
            source.start(peers=[peer])
            entered("rename")
            with (peer.out / "maps").open("xb") as file:
                file.write(WORK)
        peer.wait_for("complete")
        peer.stop()
        expect(holders(peer.out), "the saved file is gone")
