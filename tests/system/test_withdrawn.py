"""No withdrawn version stays installed, however the machine comes to know of the withdrawal."""

import os
import shutil
from pathlib import Path

import pytest
from harness import kestrel, snapshot, wait_until, write_random, write_tree
from test_fleet import ask_json
from trees import homes
from work import old_files, wait_for_go, wait_for_kept, wait_for_no_go, withdraw


def signed_files_in(out):
    return [Path(folder, name) for folder, _, names in os.walk(out) for name in names if name.endswith("north.bin")]


@pytest.fixture
def source(fleet, tmp_path):
    return fleet.source(write_tree(tmp_path / "v1"))


@pytest.fixture
def link(held, source):
    """It lets no large version through."""
    return held(source, 3_000_000)


@pytest.fixture
def laptop(fleet, link):
    """It has installed v1, and is switched off."""
    machine = fleet.machine().start(peers=[link])
    machine.wait_for("complete")
    machine.stop()
    return machine


def test_a_withdrawal_leaves_the_state_folder_alone(fleet, source):
    peer = fleet.machine()
    peer.state = peer.out / "maps/state"
    peer.start(peers=[source]).wait_for_log("holds this peer's own records")
    identity = (peer.state / "identity").read_bytes()
    withdraw(source)
    wait_for_no_go(peer, peer.out / "maps")
    assert (peer.state / "identity").read_bytes() == identity
    assert not homes(peer)


def test_a_later_versions_floor_removes_the_withdrawn_one(source, link, laptop, tmp_path):
    (laptop.out / "maps/mine").write_text("field notes")
    withdraw(source)
    source.publish(write_random(tmp_path / "v3/large", 10_000_000, 3).parent)
    source.wait_for("complete", version=3)
    laptop.start(peers=[link])
    wait_until(lambda: not signed_files_in(laptop.out), "the withdrawn files to go")
    assert not (laptop.out / "maps").exists()
    assert wait_for_kept(laptop, "mine").read_text() == "field notes"
    laptop.wait_for("progress", version=3)
    assert laptop.status()[0]["older_version"] is None


def test_a_version_that_a_withdrawal_has_removed_is_not_called_installed(source, link, laptop, tmp_path):
    laptop.start(peers=[link])
    withdraw(source)
    laptop.wait_for("withdrawn")
    source.publish(write_random(tmp_path / "v3/large", 10_000_000, 3).parent)
    laptop.wait_for("progress", version=3)
    assert laptop.status()[0]["older_version"] is None


def test_a_copy_that_its_owner_has_deleted_is_not_called_installed_beside_a_publication(laptop, tmp_path):
    (laptop.out / "maps").resolve().rename(tmp_path / "deleted")
    (laptop.out / "maps").unlink()
    laptop.publish(write_tree(tmp_path / "v2", seed=2))
    laptop.start().wait_for("complete", version=2)
    shown = laptop.status()[0]
    assert not (laptop.out / "maps").exists()
    assert (shown["version"], shown["complete"], shown["older_version"]) == (2, True, None)


def test_a_withdrawal_that_is_imported_with_another_output_folder_finds_the_installed_copy(source, laptop, tmp_path):
    (laptop.out / "maps/mine").write_text("field notes")
    withdraw(source)
    source.wait_for("withdrawn")
    kestrel("export", tmp_path / "stick", *source.places[:-2], "--name", "maps")
    kestrel("import", tmp_path / "stick", *laptop.places[:-2], "--out", tmp_path / "elsewhere", code=1)
    assert not (laptop.out / "maps").exists()
    assert not signed_files_in(laptop.out)
    assert [path.read_text() for path in old_files(laptop)] == ["field notes"]


@pytest.mark.parametrize("copy", [shutil.copy2, shutil.copy], ids=["with dates", "without dates"])
def test_withdrawn_files_that_return_from_a_backup_are_named_and_prevent_a_go(source, laptop, tmp_path, copy):
    backup = shutil.copytree(laptop.out / "maps", tmp_path / "backup", symlinks=True, copy_function=copy)
    withdraw(source)
    laptop.start(peers=[source]).wait_for("withdrawn")
    files = snapshot(backup)
    back = backup.rename(laptop.out / "maps")
    wait_for_no_go(laptop, back)
    assert snapshot(back) == files
    shutil.rmtree(back)
    wait_for_go(laptop)


def test_an_output_folder_that_a_publication_leaves_out_is_still_kept_up(fleet, source, tmp_path):
    camp = fleet.machine()
    camp.out = write_random(tmp_path / "data/guide", 1000).parent / "bundles"
    camp.start(peers=[source]).wait_for("complete")
    camp.publish(tmp_path / "data", "guides", "--exclude", "/bundles")
    camp.wait_for("complete", name="guides")
    source.publish(write_tree(tmp_path / "v2", seed=2))
    camp.wait_for("complete", name="maps", version=2)
    withdraw(source)
    camp.wait_for("withdrawn")
    assert not (camp.out / "maps").exists()


def test_a_withdrawal_that_a_seed_stands_in_the_way_of_is_not_called_done(source, laptop):
    seed = write_random(laptop.out / "maps/mine/other", 1000).parent.resolve()
    withdraw(source)
    source.wait_for("withdrawn")
    laptop.start("--seed-from", seed, peers=[source])
    wait_until(lambda: laptop.status()[0]["problem"], "status to say why")
    assert not laptop.status()[0]["complete"]
    assert not laptop.events("withdrawn")
    assert (seed / "other").exists()


@pytest.mark.parametrize("served", [True, False], ids=["served", "never heard of"])
def test_a_withdrawn_seed_under_the_bundles_name_is_not_called_gone(fleet, source, served):
    peer = fleet.machine()
    seed = write_tree(peer.out / "maps")
    files = snapshot(seed)
    if served:
        peer.start("--seed-from", seed, peers=[source]).wait_for("complete")
    withdraw(source)
    source.wait_for("withdrawn")
    if not served:
        peer.start("--seed-from", seed, peers=[source])
    peer.wait_for_log(str(seed))
    wait_until(lambda: any(bundle["problem"] for bundle in peer.status()), "status to say why")
    assert not peer.events("withdrawn")
    kestrel("verify", *peer.places, code=1)
    assert snapshot(seed) == files

    seed.rename(peer.folder / "moved")
    peer.wait_for("withdrawn")
    assert snapshot(peer.folder / "moved") == files


@pytest.mark.parametrize("copy", [shutil.copy2, shutil.copy], ids=["with dates", "without dates"])
def test_an_older_withdrawn_version_that_returns_from_a_backup_prevents_a_go(fleet, tmp_path, copy):
    source = fleet.source(write_random(tmp_path / "v1/records", 300_000, 1).parent)
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("complete")
    backup = shutil.copytree(peer.out / "maps", tmp_path / "backup", copy_function=copy)
    source.publish(write_random(tmp_path / "v2/records", 300_000, 2).parent)
    peer.wait_for("complete", version=2)
    withdraw(source)
    peer.wait_for("withdrawn")
    wait_until(lambda: not list(peer.state.glob("versions/*/maps@1")), "the first version's record to go")
    peer.stop()
    kestrel("verify", *peer.places)

    backup.rename(peer.out / "maps")
    kestrel("verify", *peer.places, code=1)
    peer.start(peers=[source]).wait_for_log(f'"{peer.out / "maps"}". Delete them')
    wait_for_no_go(peer, peer.out / "maps")
    assert not peer.events("withdrawn")


def test_a_stopped_publisher_with_withdrawn_files_is_not_complete(laptop, tmp_path):
    withdraw(laptop)
    laptop.publish(write_tree(tmp_path / "v3", seed=3))
    assert not laptop.status()[0]["complete"]
    laptop.start().wait_for("complete", version=3)
    assert not signed_files_in(laptop.out)


def test_a_users_folder_under_a_name_that_is_withdrawn_is_left_alone_and_named(fleet, source):
    peer = fleet.machine()
    withdraw(source)
    files = snapshot(write_random(peer.out / "maps/mine", 100).parent)
    wait_for_no_go(peer.start(peers=[source]), peer.out / "maps")
    peer.stop()
    wait_for_no_go(peer, peer.out / "maps")
    assert snapshot(peer.out / "maps") == files


@pytest.mark.parametrize("running", [True, False])
def test_a_withdrawn_version_that_the_laptop_never_had_gets_no_go(fleet, tmp_path, running):
    source = fleet.source(write_random(tmp_path / "v1/records", 300_000, 1).parent)
    source.publish(write_random(tmp_path / "v2/records", 300_000, 2).parent)
    source.wait_for("complete", version=2)
    laptop = fleet.machine().start(peers=[source])
    laptop.wait_for("complete", version=2)
    source.publish(write_random(tmp_path / "notes", 1000), "notes")
    withdraw(source)
    laptop.wait_for("withdrawn")
    ask_json(fleet, source, "--expect", "2", "--wait")
    if not running:
        laptop.stop()
    copy = shutil.copytree(tmp_path / "v1", tmp_path / "backup").rename(laptop.out / "maps")
    if not running:
        assert str(copy) in laptop.verify(code=1).stdout
        laptop.start(peers=[source])
    wait_for_no_go(laptop, copy)
    assert not laptop.status()[0]["complete"]
    laptop.wait_for("complete", name="notes")
    wait_until(lambda: ask_json(fleet, source, "--expect", "9", code=1)["verified"] == 1, "the fleet to hear of it")
    assert snapshot(copy) == snapshot(tmp_path / "v1"), "it may be the user's own"
    assert running or not laptop.events("withdrawn")

    copy.rename(laptop.out / "mine")
    wait_for_go(laptop)


def test_a_seed_that_an_earlier_release_passed_over_is_not_called_gone(fleet, source):
    """That release left the withdrawal's record as it is here, and none of the seed."""
    withdraw(source)
    source.wait_for("withdrawn")
    peer = fleet.machine().start(peers=[source])
    peer.wait_for("withdrawn")
    peer.stop()
    files = snapshot(seed := write_tree(peer.out / "maps"))
    peer.verify(code=1)
    peer.start("--seed-from", seed, peers=[source]).wait_for_log(str(seed))
    assert not peer.events("withdrawn")
    assert snapshot(seed) == files


def test_a_script_is_not_kept_waiting_for_files_that_only_a_user_can_remove(fleet, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "maps/north", 1000).parent), fleet.machine()
    assert laptop.start("--exit-when-complete", peers=[source]).wait_for_exit() == 0
    (laptop.out / "maps/north").write_text("a patient")
    kestrel("withdraw", "maps", "--key", fleet.key, *source.places[:6])
    source.wait_for("withdrawn")
    assert laptop.start("--exit-when-complete", peers=[source]).wait_for_exit() == 1
    assert "north" in laptop.log()
