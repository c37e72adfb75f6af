"""What a user has mounted in a bundle's folder is not the peer's to move or delete."""

import subprocess

import pytest
from harness import snapshot, write_random
from trees import homes
from work import wait_for_kept


def start_apart(peer, source):
    """Starts the peer in a mount namespace of its own, and returns a function that makes a bind mount there."""
    peer.launch(["unshare", "--mount", *peer.command(peers=[source])])
    peer.wait_for("complete")
    enter = ["nsenter", f"--mount=/proc/{peer.process.pid}/ns/mnt"]
    return lambda folder, point: subprocess.run([*enter, "mount", "--bind", folder, point], check=True)


@pytest.mark.parametrize("point", ["data", "added"])
def test_a_folder_that_is_mounted_in_a_replaced_tree_is_named_and_left_as_it_is(fleet, tmp_path, point):
    write_random(tmp_path / "v1/data/table", 100_000)
    own = write_random(tmp_path / "own/table", 100_000).parent  # the signed bytes, and still the user's file
    write_random(own / "photos/one", 100)
    (own / "inbox").mkdir()
    before = snapshot(own)
    source, peer = fleet.source(tmp_path / "v1"), fleet.machine()
    bind = start_apart(peer, source)
    (peer.out / "maps" / point).mkdir(exist_ok=True)
    bind(own, peer.out / "maps" / point)

    for version in (2, 3):  # after which the first tree is to go
        (peer.out / f"maps/note{version}").touch()
        source.publish(write_random(tmp_path / f"v{version}/data/table", 100_000, version).parents[1])
        peer.wait_for("complete", version=version)
        peer.wait_for_log(f'note{version}" was added')
    assert snapshot(own) == before
    assert [wait_for_kept(peer, name).name for name in ("note2", "note3")] == ["note2", "note3"]
    peer.wait_for_log(f"{homes(peer)[0]}/maps/{point}")
