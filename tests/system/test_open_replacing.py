"""Open bugs in repairs, and in what becomes of replaced files."""

import pytest
from harness import expect, known_bug, write_random


@pytest.fixture
def site(fleet, tmp_path):
    write_random(tmp_path / "tree/other", 50_000, seed=9)
    source = fleet.source(write_random(tmp_path / "tree/records", 50_000).parent)
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete")
    peer.stop()
    return source, peer, peer.out / "maps/records"


def repair(source, peer):
    peer.start(peers=[source]).wait_for("complete")
    peer.stop()
    peer.verify()


@known_bug("a save by rename closes the signed file to other users")
def test_a_save_by_rename_does_not_close_the_signed_file(site):
    source, peer, path = site
    mode = path.stat().st_mode
    saved = write_random(path.with_name("temporary"), 100)
    saved.chmod(0o600)
    saved.rename(path)
    repair(source, peer)
    expect(path.stat().st_mode == mode, "it has taken the mode of the program's file")
