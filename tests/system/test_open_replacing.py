"""Open bugs in repairs, and in what becomes of replaced files."""

import os
import shutil

import pytest
from databases import tampered
from harness import expect, kestrel, known_bug, occasional_bug, wait_until, write_random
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


@known_bug("a repair dates the restored file before the edit that it undoes")
def test_a_repaired_file_is_dated_after_the_edit(site):
    source, peer, path = site
    path.chmod(0o644)
    path.write_text("an edit")
    edited = path.stat().st_mtime + 600  # as on a share whose clock is ahead, so that load cannot hide the bug
    os.utime(path, (edited, edited))
    repair(source, peer)
    expect(path.stat().st_mtime > edited, "the restored file is the older one")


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


@known_bug("a bundle that is closed during an update stays readable through the staged tree")
def test_closing_a_bundle_closes_the_update_that_is_being_fetched(site, tmp_path):
    source, peer, _ = site
    source.publish(write_random(tmp_path / "tree/records", 8_000_000).parent)
    peer.start("--link-rate", "1mbit", peers=[source])
    [staged] = wait_until(lambda: list(peer.out.glob(".kestrel/maps@*/other")))
    source.stop()
    (peer.out / "maps").chmod(0o700)
    seen = len(peer.events("progress"))
    wait_until(lambda: len(peer.events("progress")) > seen + 5)
    way = [staged, staged.parent, staged.parent.parent]
    expect(any(path.stat().st_mode & 0o007 == 0 for path in way), "others can read the staged file")


@known_bug("a copy counts as complete while a large file that was changed is read again")
def test_a_changed_file_does_not_count_as_complete_while_it_is_read_again(fleet, tmp_path):
    source = fleet.source(write_random(tmp_path / "tree/tiles", 100_000_000).parent)
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete")
    peer.stop()
    peer.start(peers=[source]).wait_for("progress", phase="complete")  # it has read in order, and begins at the start
    with tampered(peer, "pread64,io_submit", "delay_enter=500ms"):
        with (peer.out / "maps/tiles").open("r+b") as file:
            file.seek(90_000_000)
            file.write(b"edit")
        wait_until(lambda: (peer.folder / "trace").read_text().count("DELAYED") > 10)
        expect(peer.events("progress")[-1]["phase"] != "complete", "it counts as complete")


@occasional_bug("a fall-back can fail to begin, and after one the newest version's file has too early a date")
def test_dates_go_forward_after_a_fall_back(fleet, tmp_path):
    tiles = write_random(tmp_path / "tree/tiles", 1_000_000)
    source, relay, peer = fleet.source(tiles.parent), fleet.machine(), fleet.machine()
    relay.start(peers=[source]).wait_for("complete")
    relay.stop()
    source.publish(write_random(tmp_path / "next/tiles", 4_000_000, seed=2).parent)
    peer.start("--down", "2mbit", peers=[source]).wait_for("progress", lambda e: e["decoded_bytes"], version=2)
    source.kill()
    relay.start(peers=[peer])
    peer.wait_for("complete", version=1)
    earlier = (peer.out / "maps/tiles").stat().st_mtime
    peer.stop()
    peer.start(peers=[source.start()]).wait_for("complete", version=2)
    expect((peer.out / "maps/tiles").stat().st_mtime > earlier, "the date has gone back")


@known_bug("saved packets are deleted for a version that nobody in reach holds")
def test_saved_packets_outlast_the_news_of_a_version_that_nobody_holds(fleet, tmp_path):
    source = fleet.source(write_random(tmp_path / "tree/tiles", 1_000_000).parent)
    peer = fleet.machine().start("--link-rate", "100kbit", peers=[source])
    peer.wait_for("progress", lambda event: event["saved_bytes"] and not event["decoded_bytes"])
    peer.stop()
    source.stop()
    source.publish(write_random(tmp_path / "next/tiles", 1_000_000, seed=2).parent)
    shutil.rmtree(tmp_path / "next")
    peer.start(peers=[source.start()]).wait_for("progress", version=2)
    peer.stop()
    expect(not peer.events("discarded"), "the packets have been deleted")
