"""A machine answers for the copy that its programs read, wherever it serves the version from."""

import json
import shutil
import sqlite3
from contextlib import closing

import pytest
from harness import snapshot, wait_until, write_random, write_tree
from held_link import HeldLink
from small_disk import SmallDisk
from test_fleet import get


def overwrite(path, text=b"not what was signed"):
    path.chmod(0o644)
    with path.open("r+b") as file:
        file.write(text)


def verified_in_fleet(machine, name):
    """The versions that the fleet's view calls verified on the machine of that name."""
    view = json.loads(get(machine, "fleet.json"))
    rows = [peer for peer in view["peers"] if peer["name"] == name]
    return [bundle["version"] for row in rows for bundle in row["bundles"] if bundle["verified"]]


def test_the_installed_version_is_watched_while_a_newer_one_cannot_be_had(fleet, tmp_path):
    source = fleet.source(write_tree(tmp_path / "v1"))
    with HeldLink(source, 3_000_000) as link:
        peer = fleet.machine().start("--name", "laptop", "--http", "0", peers=[link])
        peer.wait_for("complete")
        write_random(write_tree(tmp_path / "v2") / "more", 10_000_000, 5)
        source.publish(tmp_path / "v2")
        peer.wait_for("progress", version=2)
        source.stop()
    wait_until(lambda: verified_in_fleet(peer, "laptop") == [1])

    notes = (peer.out / "maps/notes.txt").resolve()
    signed = notes.read_bytes()
    overwrite(notes)
    wait_until(lambda: str(notes) in (peer.status()[0]["modified"] or ""), "status to name the file")
    peer.wait_for_log(str(notes))
    wait_until(lambda: verified_in_fleet(peer, "laptop") == [])

    overwrite(notes, signed)
    wait_until(lambda: not peer.status()[0]["modified"], "the copy to count again")
    wait_until(lambda: verified_in_fleet(peer, "laptop") == [1])


def test_a_publisher_updates_an_output_folder_that_comes_back(fleet, tmp_path):
    second = fleet.machine().start(peers=[fleet.source(write_tree(tmp_path / "v1"))])
    second.wait_for("complete")
    second.stop()
    (second.out / "maps").rename(tmp_path / "away")
    new = write_tree(tmp_path / "v2", seed=2)
    second.publish(new)
    second.start().wait_for("complete", version=2, path=str(new))
    (tmp_path / "away").rename(second.out / "maps")
    second.wait_for("complete", version=2, path=str(second.out / "maps"))
    assert snapshot(second.out / "maps") == snapshot(new)
    assert not second.events("discarded")


def test_a_publisher_that_may_not_update_its_output_folder_serves_but_is_not_complete(fleet, tmp_path):
    office = fleet.machine()
    first = snapshot(write_tree(office.out / "maps"))
    office.publish(office.out / "maps")
    office.start().wait_for("complete")
    new = write_tree(tmp_path / "v2", seed=2)
    office.publish(new)
    for restart in (False, True):
        if restart:
            office.stop()
            office.start()
        fleet.machine().start(peers=[office]).wait_for("complete", version=2)
        wait_until(lambda: "never changed" in (office.status()[0]["problem"] or ""), "status to say why")
        assert not office.status()[0]["complete"]
        assert not office.events("complete")[1 - restart :]
        assert snapshot(office.out / "maps") == first

    (office.out / "maps").rename(tmp_path / "v1")
    office.wait_for("complete", version=2, path=str(office.out / "maps"))
    assert snapshot(office.out / "maps") == snapshot(new)


@pytest.mark.parametrize("bundle", ["", "doses.db"], ids=["folder", "lone file"])
def test_a_seed_is_not_complete_while_a_log_changes_what_its_database_says(fleet, tmp_path, bundle):
    (tmp_path / "v1").mkdir()
    with closing(sqlite3.connect(tmp_path / "v1/doses.db")) as database:
        database.executescript("pragma journal_mode=wal; create table doses(mg); insert into doses values(7)")
    seed = shutil.copytree(tmp_path / "v1", tmp_path / "seed")
    peer = fleet.machine().start("--seed-from", seed / bundle, peers=[fleet.source(tmp_path / "v1" / bundle)])
    peer.wait_for("complete", path=str(seed / bundle))
    with closing(sqlite3.connect(seed / "doses.db")) as database:
        database.executescript("update doses set mg=500")
        peer.wait_for_log(str(seed / "doses.db"))
        wait_until(lambda: not peer.status()[0]["complete"], "the seed to stop counting")


@pytest.mark.parametrize("kept_open", [False, True])
def test_an_edit_under_a_publishers_output_folder_does_not_stall_the_fleet(fleet, tmp_path, kept_open):
    first = fleet.source(write_tree(tmp_path / "v1"))
    second = fleet.machine().start(peers=[first])
    second.wait_for("complete")
    first.stop()
    new = write_tree(tmp_path / "v2", seed=2)
    second.publish(new)
    second.wait_for("complete", version=2)
    edited = second.out / "maps/maps/north.bin"
    edited.chmod(0o644)
    with edited.open("r+b", buffering=0) as file:
        file.write(b"a local note")
        if not kept_open:
            file.close()
        second.wait_for("discarded")
        laptop = fleet.machine().start(peers=[second])
        laptop.wait_for("complete", version=2)
        laptop.stop()
    assert snapshot(laptop.out / "maps") == snapshot(new)
    wait_until(lambda: len([e for e in second.events("complete") if e["version"] == 2]) > 1, "the repair")
    assert snapshot(second.out / "maps") == snapshot(new)


def test_unchanged_files_make_no_new_version_while_their_copy_is_unfinished(fleet, tmp_path):
    first, second = fleet.source(write_tree(tmp_path / "v1")), fleet.machine()
    new = write_tree(tmp_path / "v2", size=5_000_000, seed=2)
    with SmallDisk(second.out) as disk:
        second.launch([*disk.enter, *second.command(peers=[first])])
        second.wait_for("complete")
        assert second.publish(new)["version"] == 2
        wait_until(lambda: second.status()[0]["problem"], "the copy to lack room")
        assert second.publish(new)["version"] == 2
        assert second.publish(new.rename(tmp_path / "moved"))["version"] == 2
        second.stop()


def test_the_installed_version_is_repaired_while_a_newer_one_cannot_be_had(fleet, tmp_path):
    source = fleet.source(write_tree(tmp_path / "v1"))
    with HeldLink(source, 4_000_000) as link:
        other = fleet.machine().start(peers=[link])
        peer = fleet.machine().start(peers=[link, other])
        for machine in (other, peer):
            machine.wait_for("complete")
        write_random(write_tree(tmp_path / "v2") / "more", 30_000_000, 5)
        source.publish(tmp_path / "v2")
        peer.wait_for("progress", version=2)
        source.stop()
    (peer.out / "maps/maps/north.bin").unlink()
    wait_until(lambda: len(peer.events("complete")) > 1, "the repair")
    assert snapshot(peer.out / "maps") == snapshot(tmp_path / "v1")
    assert not peer.status()[0]["complete"]

    source.start(peers=[peer])
    peer.wait_for("complete", version=2)
    assert snapshot(peer.out / "maps") == snapshot(tmp_path / "v2")
