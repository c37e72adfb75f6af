"""Open bugs in repairs, and in what becomes of replaced files."""

import os

import pytest
from harness import expect, known_bug, wait_until, write_random
from mounted import BLIND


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


@known_bug("a folder that is renamed during a download goes to _aside with files that are still installed ones too")
def test_a_renamed_folder_is_parted_from_the_installed_files(fleet, tmp_path):
    write_random(tmp_path / "tree/ward/records", 50_000)
    source = fleet.source(tmp_path / "tree")
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete")
    peer.stop()
    source.publish(write_random(tmp_path / "tree/large", 4_000_000).parent)
    peer.start("--down", "200kbit", peers=[source]).wait_for("progress", lambda e: e["saved_bytes"] > 50_000, version=2)
    peer.stop()
    (peer.out / "maps/ward").rename(peer.out / "maps/mine")
    peer.start(peers=[source]).wait_for("complete", version=2)
    [kept] = wait_until(lambda: list(peer.out.glob("_aside/*/mine/records")))
    expect(not kept.samefile(peer.out / "maps/ward/records"), "an edit of either would change both")


@known_bug("the limit of ten copies of another user's file counts none that has an old date")
def test_a_changing_file_with_an_old_date_gets_only_ten_copies(fleet, site, tmp_path):
    source, peer, installed = site
    os.chown(write_random(installed.with_name("log"), 100), 12345, -1)
    source.publish(write_random(tmp_path / "tree/records", 50_000, seed=2).parent)
    for copies in range(12):
        for log in [*peer.out.glob("maps/log"), *peer.out.glob(".kestrel/*/log")]:
            os.utime(log, (copies, copies))
        peer.launch([*BLIND, *peer.command(peers=[source])])
        peer.wait_for_log("They move to _aside once this machine has been restarted")
        peer.stop()
    expect(len(list(peer.out.glob("_aside/*/log"))) <= 10, "it has more copies")
