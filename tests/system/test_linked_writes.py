"""A file that two versions share can be written by its old name while the update is under way."""

from harness import snapshot, write_random
from mounted import mapped, mounted


def test_a_mapped_write_on_tmpfs_is_found_before_the_new_version_is_complete(fleet, barrier, tmp_path):
    tree = write_random(tmp_path / "tree/form", 1001).parent
    source, peer = fleet.source(tree), fleet.machine()
    with mounted("tmpfs", peer.out):
        assert peer.start("--exit-when-complete", peers=[source]).wait_for_exit() == 0
        shared = (peer.out / "maps/form").resolve()
        source.publish(write_random(tree / "more", 100).parent)
        source.wait_for("complete", version=2)
        with barrier.before("rename", peer.out / "_versions/maps/2-*/maps") as placing:
            peer.start("--exit-when-complete", peers=[source], env=barrier.env())
            placing.wait()
            assert shared.stat().st_nlink == 2
            with mapped(shared) as write:
                write(b"mine")
        assert peer.wait_for_exit() == 0
        assert snapshot(peer.out / "maps") == snapshot(tree)
