"""Open bugs in repairs, and in what becomes of replaced files."""

import os

import pytest
from harness import expect, kestrel, known_bug, wait_until, write_random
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


@known_bug("status does not list what a withdrawal set aside where the bundle was never installed")
def test_status_lists_a_users_folder_that_a_withdrawal_set_aside(fleet, tmp_path):
    source, peer = fleet.source(write_random(tmp_path / "tree/records", 50_000).parent), fleet.machine()
    kestrel("withdraw", "maps", "--key", fleet.key, *source.places[:6])
    write_random(peer.out / "maps/mine", 100)
    peer.start(peers=[source])
    wait_until(lambda: list(peer.out.glob("_aside/*/mine")))
    peer.stop()
    expect(peer.status()[0]["aside_folders"] == 1, "no folder is listed")


@known_bug("another user's file is set aside while it is open, where the peer cannot see its writer")
def test_a_file_whose_writers_are_hidden_is_not_set_aside_while_open(site, tmp_path):
    source, peer, path = site
    with write_random(path.with_name("mine"), 100).open("ab") as file:
        os.fchown(file.fileno(), 12345, -1)
        source.publish(write_random(tmp_path / "tree/records", 50_000, seed=2).parent)
        peer.launch([*BLIND, *peer.command(peers=[source])])
        peer.wait_for("complete", version=2)
        wait_until(lambda: "is now kept as" in peer.log() or "cannot tell" in peer.log())
        expect(not list(peer.out.glob("_aside/*/mine")), "it was moved while open")
