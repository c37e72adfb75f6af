"""On a FUSE drive that ignores letter case, a lease misses a program that has spelt the path in another way."""

import pytest
from databases import Site, program
from harness import wait_until, write_random
from mounted import mapped, mounted
from trees import files_under


@pytest.mark.parametrize(
    ("spelling", "maps"), [("maps/log.csv", False), ("MAPS/Log.csv", False), ("maps/log.csv", True)]
)
def test_a_file_that_is_open_for_writing_is_not_deleted(fleet, tmp_path, spelling, maps):
    tree = write_random(tmp_path / "tree/Log.csv", 1000).parent
    source, peer = fleet.source(write_random(tree / "A", 100).parent), fleet.machine()

    def left():
        return {path.name for path in files_under(peer.out / "_versions")}

    with mounted("exfat", peer.out):
        peer.start(peers=[source]).wait_for("complete")
        with mapped(peer.out / spelling) if maps else open(peer.out / spelling, "ab"):
            source.publish(write_random(tree / "A", 100, seed=2).parent)
            peer.wait_for("complete", version=2)
            wait_until(lambda: "Log.csv" in str(peer.status()) or not left(), "the pruning")
            assert left() == {"Log.csv"}
        wait_until(lambda: not left(), "the closed file to go")
        peer.stop()


def test_a_database_holds_an_update(fleet):
    peer = fleet.machine()
    with mounted("exfat", peer.out):
        site = Site(fleet, journal="delete", peer=peer)
        with program(site.name / "NOTES"):
            site.update()
            site.wait_until_held()
        site.settled_rows()
