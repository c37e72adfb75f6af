"""A seed that is no longer whole is made up for."""

from harness import snapshot, write_tree


def test_a_file_that_a_complete_seed_loses_is_fetched(fleet, tmp_path):
    source, seed = fleet.source(write_tree(tmp_path / "tree")), write_tree(tmp_path / "seed")
    peer = fleet.machine().start("--seed-from", seed, peers=[source])
    peer.wait_for("complete", path=str(seed))
    (seed / "maps/north.bin").unlink()
    peer.wait_for_log("north.bin")
    peer.wait_for("complete", path=str(peer.out / "maps"))
    assert snapshot(peer.out / "maps") == snapshot(tmp_path / "tree")
