"""Who can read a peer's folders, and what happens when they are shared, nested or taken over by a new fleet."""

import os
import shutil

import pytest
from harness import events_in, kestrel, snapshot, wait_until, write_random, write_tree
from work import wait_for_kept


def readable_by_others(path):
    """The files with content beneath `path` that another user could open."""
    if not path.stat().st_mode & 0o044:
        return []
    if path.is_dir():
        return [found for child in path.iterdir() for found in readable_by_others(child)]
    return [path] if path.stat().st_size else []


def test_other_users_can_read_installed_bundles_but_no_records_and_nothing_that_had_the_name(fleet, tmp_path):
    source, peer = fleet.source(write_tree(tmp_path / "tree")), fleet.machine()
    assert readable_by_others(source.state) == []
    diary = write_random(peer.out / "maps/diary", 100)
    diary.chmod(0o644)
    peer.start("--on-complete", "true", peers=[source], umask=0o022).wait_for("complete")
    home = wait_for_kept(peer, "diary").parents[1]
    cache = tmp_path / "cache"
    places = [*peer.places[:6], "--expect", "2", "--wait"]
    kestrel("fleet", *places, env={**os.environ, "XDG_CACHE_HOME": str(cache)}, umask=0o022)
    peer.stop()

    assert list(cache.glob("kestrel/roster-*"))
    assert [path for folder in (peer.state, home, cache) for path in readable_by_others(folder)] == []
    assert peer.out / "maps/notes.txt" in readable_by_others(peer.out / "maps")


def test_a_bundle_is_never_installed_over_the_state_folder(fleet, tmp_path):
    source, peer = fleet.source(write_random(tmp_path / "file", 1000), name="state"), fleet.machine()
    peer.out = peer.folder
    peer.start(peers=[source]).wait_for_log("holds this peer's own records")
    assert (peer.state / "identity").is_file()
    assert not peer.events("complete")


def test_a_machine_that_moves_to_a_new_fleet_reports_that_fleets_version(make_fleet, tmp_path):
    old, new = make_fleet(), make_fleet()
    source, peer = old.machine(), old.machine()
    source.publish(write_tree(tmp_path / "old"), "maps", "--number", "7")
    peer.start(peers=[source.start()]).wait_for("complete")
    peer.stop()

    shutil.copy(new.file, old.file)
    peer.start(peers=[new.source(write_tree(tmp_path / "new", seed=5))]).wait_for("complete", version=1)
    assert snapshot(peer.out / "maps") == snapshot(tmp_path / "new")
    peer.stop()
    status = ["status", "--json", "--config", "/dev/null", "--state", peer.state, "--fleet"]
    assert [event["version"] for event in events_in(kestrel(*status, new.file).stdout)] == [1]
    assert "several fleets" in kestrel(*status, tmp_path / "missing.toml", code=2).stderr


def test_there_is_no_go_while_this_machines_own_records_cannot_be_read(fleet, tmp_path):
    source, publisher = fleet.source(write_random(tmp_path / "v1", 1000)), fleet.machine()
    publisher.publish(write_random(tmp_path / "v2", 2000), "maps", "--number", "2")
    ledger = next(publisher.state.glob("versions/*/ledger"))
    ledger.write_bytes(ledger.read_bytes().replace(b"KSR\x04", b"KSR\x05"))
    asked = [*publisher.places[:6], "--peer", source.address, "--expect", "1"]
    environment = {**os.environ, "XDG_CACHE_HOME": str(tmp_path)}
    assert "upgrade" in kestrel("fleet", *asked, code=2, env=environment).stderr


@pytest.mark.parametrize("how", ["run", "import"])
def test_a_bundle_is_never_installed_over_the_published_files_of_another(fleet, tmp_path, how):
    source, office = fleet.source(write_tree(tmp_path / "tree")), fleet.machine()
    forms = write_random(office.out / "maps/forms/leave", 5000).parent
    office.publish(forms, "forms")
    if how == "run":
        office.start(peers=[source])
        wait_until(lambda: "never changed" in office.log() or office.events("complete")[1:])
    else:
        kestrel("export", tmp_path / "stick", *source.places[:6], "--name", "maps")
        assert "never changed" in kestrel("import", tmp_path / "stick", *office.places, code=2).stderr
    office.verify("--name", "forms")


def test_files_in_the_way_of_a_download_are_not_published_and_not_lost(fleet, held, tmp_path):
    source, office = fleet.source(write_tree(tmp_path / "tree", 3_000_000)), fleet.machine()
    link = held(source, 2_000_000)
    link.wait_for_progress(office.start(peers=[link]), lambda event: event["decoded_bytes"] > 0)
    leave = write_random(office.out / "maps/leave", 5000)
    written = leave.read_bytes()
    assert "output folder" in kestrel("publish", leave, "--name", "forms", *office.places[:6], code=2).stderr
    link.release()
    office.wait_for("complete", name="maps")
    assert [status["name"] for status in office.status()] == ["maps"]
    assert wait_for_kept(office, "leave").read_bytes() == written


def test_an_install_goes_ahead_once_the_published_files_in_its_way_have_been_moved(fleet, tmp_path):
    source, office = fleet.machine(), fleet.machine()
    office.publish(write_tree(office.out / "maps"))
    source.publish(write_tree(tmp_path / "tree", seed=5), "maps", "--number", "2")
    kestrel("export", tmp_path / "stick", *source.places[:6])
    assert "never changed" in kestrel("import", tmp_path / "stick", *office.places, code=2).stderr
    (office.out / "maps").rename(tmp_path / "kept")
    kestrel("import", tmp_path / "stick", *office.places)
    assert snapshot(office.out / "maps") == snapshot(tmp_path / "tree")


def test_a_users_file_with_the_inode_of_a_removed_download_is_not_taken_for_its_install(fleet, held, tmp_path):
    source, peer = fleet.source(write_random(tmp_path / "file", 4_000_000)), fleet.machine()
    link = held(source, 2_000_000)
    link.wait_for_progress(peer.start(peers=[link]), lambda event: event["decoded_bytes"] > 0)
    peer.stop()
    link.release()
    # A new file often gets the number of one that was just removed. This makes sure of it.
    next(peer.out.glob(".kestrel/maps@*")).rename(peer.out / "maps")
    (peer.out / "maps").write_text("diary")
    assert [(status["complete"], status["place"]) for status in peer.status()] == [(False, "staged")]

    peer.start(peers=[source]).wait_for("complete")
    assert wait_for_kept(peer, "maps").read_text() == "diary"
