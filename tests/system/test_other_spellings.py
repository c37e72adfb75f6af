"""On a FUSE drive that ignores letter case, a lease misses a program that has spelt the path in another way."""

from pathlib import Path

import pytest
from cards import pass_a_restart
from databases import Site, program
from harness import wait_until, write_random
from mounted import mapped, mounted
from trees import files_under


@pytest.mark.parametrize("under", [[], ["setpriv", "--bounding-set=-sys_ptrace"]], ids=["root", "not examining"])
@pytest.mark.parametrize("maps", [False, True])
def test_an_old_file_is_deleted_only_after_a_restart(fleet, tmp_path, under, maps):
    tree = write_random(tmp_path / "tree/Log.csv", 1000).parent
    source, peer = fleet.source(write_random(tree / "A", 100).parent), fleet.machine()
    with mounted("exfat", peer.out):
        peer.launch([*under, *peer.command(peers=[source])])
        log = Path(peer.wait_for("complete")["path"], "log.csv").resolve()
        with mapped(log) if maps else open(log, "ab"):
            source.publish(write_random(tree / "A", 100, seed=2).parent)
            peer.wait_for("complete", version=2)
            wait_until(lambda: "restarted" in peer.log() or not log.parent.exists(), "the pruning")
            assert len([path for path in files_under(peer.out / "_versions") if path.name == "Log.csv"]) == 2
        pass_a_restart(peer)
        wait_until(lambda: len(files_under(peer.out / "_versions")) == 2, "the old files to go")
        peer.stop()


def test_a_database_holds_an_update(fleet):
    peer = fleet.machine()
    with mounted("exfat", peer.out):
        site = Site(fleet, journal="delete", peer=peer)
        with program(site.name / "NOTES"):
            site.update()
            site.wait_until_held()
        site.settled_rows()


def test_it_need_not_wait_where_letter_case_counts(fleet, tmp_path):
    source, peer = fleet.source(write_random(tmp_path / "tree/old", 1000).parent), fleet.machine()
    with mounted("ntfs", peer.out):
        peer.launch(peer.command(peers=[source]))
        peer.wait_for("complete")
        source.publish(write_random(tmp_path / "other/new", 1000, seed=2).parent, "maps", "--allow-shrink")
        peer.wait_for("complete", version=2)
        wait_until(lambda: [path.name for path in files_under(peer.out / "_versions")] == ["new"], "the pruning")
        peer.stop()
