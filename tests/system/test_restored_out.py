"""An output folder that has gone back to an earlier version never passes for the newest."""

import shutil

import pytest
from harness import snapshot, write_random
from mounted import mounted, run


@pytest.mark.parametrize("way", ["a backup", "another path", "a copy of the tree"])
def test_a_file_that_the_newest_version_removed_goes_again(fleet, tmp_path, way):
    tree, backup = write_random(tmp_path / "tree/roads", 100_001).parent, tmp_path / "backup"
    wrong = write_random(tree / "wrong", 100)
    source, peer = fleet.source(tree), fleet.machine()
    peer.start(peers=[source]).wait_for("complete")
    peer.stop()
    run("cp", "-a", peer.out, backup)
    wrong.unlink()
    source.publish(tree)
    peer.start(peers=[source]).wait_for("complete", version=2)
    peer.stop()

    shutil.rmtree(peer.out)
    if way == "a backup":
        backup.rename(peer.out)
    elif way == "another path":
        peer.out = backup
    else:
        shutil.copytree(backup / "maps", peer.out / "maps")
    if way != "a copy of the tree":
        assert "an earlier version" in peer.verify(code=1).stdout

    assert peer.start(peers=[source]).wait_for("complete")["version"] == 2
    assert snapshot(peer.out / "maps") == snapshot(tree)
    peer.verify()


def test_so_it_does_on_a_drive_with_no_links(fleet, tmp_path):
    wrong = write_random(write_random(tmp_path / "tree/roads", 100_001).with_name("wrong"), 100)
    source, peer = fleet.source(wrong.parent), fleet.machine()
    peer.out, backup = tmp_path / "drive/out", tmp_path / "drive/backup"
    with mounted("exfat", peer.out.parent):
        peer.start(peers=[source]).wait_for("complete")
        run("cp", "-a", peer.out, backup)
        wrong.unlink()
        source.publish(wrong.parent)
        peer.wait_for("complete", version=2)
        peer.stop()
        shutil.rmtree(peer.out)
        backup.rename(peer.out)
        peer.verify(code=1)
        peer.start(peers=[source]).wait_for("complete", version=2)
        assert [path.name for path in (peer.out / "maps").iterdir()] == ["roads"]
        peer.stop()
