"""A bundle in the lower layer of an overlay, where its folder cannot be renamed."""

import shutil

import pytest
from harness import snapshot, wait_until, write_random, write_tree
from mounted import mounted, run
from work import WORK, kept_files, wait_for_kept


@pytest.fixture
def layered(fleet, tmp_path):
    """A source, and a stopped peer that has installed its first version, to which a user has added a file."""
    source, peer = fleet.source(write_tree(tmp_path / "v1")), fleet.machine()
    peer.start(peers=[source]).wait_for("complete")
    peer.stop()
    (peer.out / "maps/diary").write_bytes(WORK)
    source.publish(write_tree(tmp_path / "v2", seed=5))
    return source, peer


def test_it_is_updated_with_no_room_for_a_second_copy_of_the_old_version(layered, tmp_path):
    source, peer = layered
    write_random(peer.out / "maps/film", 8_000_000)
    lower, upper = peer.out.rename(tmp_path / "lower"), peer.out.with_name("out-beneath")
    with mounted("tmpfs", upper), mounted("overlay", peer.out, lower=lower):
        run("fallocate", "-l", shutil.disk_usage(upper).free - 5_000_000, upper / "ballast")
        peer.start(peers=[source]).wait_for("complete", version=2)
        assert wait_for_kept(peer, "diary").read_bytes() == WORK
        peer.stop()
        assert snapshot(peer.out / "maps") == snapshot(tmp_path / "v2")
        assert [path.name for path in kept_files(peer)] == ["diary", "film"]


def test_a_real_folder_there_stays_whole_and_is_named_until_it_is_removed(layered, tmp_path):
    source, peer = layered
    tree = (peer.out / "maps").resolve()
    (peer.out / "maps").unlink()
    before = snapshot(tree.rename(peer.out / "maps"))  # as an earlier release installed it
    shutil.rmtree(peer.out / "_versions")
    with mounted("overlay", peer.out, lower=peer.out.rename(tmp_path / "lower")):
        peer.start(peers=[source]).wait_for_log("overlay")
        wait_until(lambda: str(peer.out / "maps") in (peer.status()[0]["problem"] or ""), "status to name it")
        assert snapshot(peer.out / "maps") == before
        shutil.rmtree(peer.out / "maps")
        peer.wait_for("complete", version=2)
        peer.stop()
        assert snapshot(peer.out / "maps") == snapshot(tmp_path / "v2")
