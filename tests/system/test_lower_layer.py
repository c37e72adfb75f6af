"""A bundle in the lower layer of an overlay, where its folder cannot be renamed."""

import shutil

from databases import tampered
from harness import snapshot, wait_until, write_random
from mounted import mounted, run


def test_the_old_version_stays_whole_while_there_is_no_room_to_move_it(fleet, tmp_path):
    for name in "abcd":
        write_random(tmp_path / "v1/ward" / name, 2_000_000, name)
        write_random(tmp_path / "v2/ward" / name, 100, name)
    source, peer = fleet.source(tmp_path / "v1"), fleet.machine()
    peer.start(peers=[source]).wait_for("complete")
    peer.stop()
    lower, upper = peer.out.rename(tmp_path / "lower"), peer.out.with_name("out-beneath")
    with mounted("tmpfs", upper), mounted("overlay", peer.out, lower=lower):
        run("fallocate", "-l", shutil.disk_usage(upper).free - 5_000_000, upper / "film")
        peer.start(peers=[source]).wait_for("complete")

        def is_whole_until_stuck():
            assert sorted(path.name for path in (peer.out / "maps/ward").iterdir()) == list("abcd")
            return "No space left" in peer.log()

        with tampered(peer, "/^rename", "delay_exit=300ms"):
            source.publish(tmp_path / "v2", "maps", "--allow-shrink")
            wait_until(is_whole_until_stuck)
        (upper / "film").unlink()
        peer.wait_for("complete", version=2)
        peer.stop()
        assert snapshot(peer.out / "maps") == snapshot(tmp_path / "v2")
