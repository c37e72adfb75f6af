"""Whose word gives `--exit-when-complete` its 0, as bundles are upgraded, withdrawn and shared between publishers."""

import shutil

import pytest
from harness import KESTREL, wait_until, write_random, write_tree
from stored_state import STATES, fleet_at_home, restore
from test_exits import EXIT, camp, office, remember  # noqa: F401
from test_fleet import ask_json, join
from test_go import dead_contact  # noqa: F401

# ruff: noqa: F811


def exit_beside(fleet, neighbour, first_contact):
    remember(laptop := fleet.machine(), neighbour)
    return laptop.start(EXIT, peers=[first_contact]).wait_for_exit()


@pytest.mark.parametrize("publishes_again", [False, True])
def test_the_only_publisher_confirms_without_the_records_that_0_1_0_lacked(dead_contact, tmp_path, publishes_again):
    with fleet_at_home() as (fleet, office, _):
        restore(STATES / "0.1.0.tar.gz")
        if publishes_again:
            office.publish(write_tree(tmp_path / "v2", 10_000, seed=2), "finished")
        assert exit_beside(fleet, office.start(), dead_contact) == 0


@pytest.mark.parametrize("publishes_again", [False, True])
def test_a_second_publisher_whose_record_was_deleted_does_not_pass_for_the_only_one(
    fleet, office, dead_contact, tmp_path, publishes_again
):
    second = join(fleet, office, "second", "--seed-from", tmp_path / "v1")
    second.wait_for("complete")
    second.stop()
    office.stop()
    second.publish(tmp_path / "v1")
    shutil.rmtree(second.state / "publications")
    if publishes_again:
        second.publish(write_random(tmp_path / "v2", 100_000, seed=2))
    assert exit_beside(fleet, second.start(), dead_contact) == 1, "it gave 0 on a second publisher's word"


@pytest.mark.parametrize("name", ["maps", "notes"])
def test_a_publisher_that_has_lost_the_ledger_of_its_last_version_prevents_a_go(fleet, office, tmp_path, name):
    laptop = join(fleet, office, "laptop")
    laptop.wait_for("complete")
    office.stop()
    version = office.publish(newer := write_random(tmp_path / "newer", 100_000, seed=2), name)["version"]
    [ledger] = [label.with_name("ledger") for label in office.state.glob(f"versions/*/{name}@{version}")]
    ledger.write_bytes(bytes(ledger.stat().st_size))
    assert office.start(EXIT, peers=[laptop]).wait_for_exit() == 1
    office.start(peers=[laptop]).wait_for_log(f"the records of {name} v{version}, which was signed here")
    wait_until(lambda: "publication_ignored" in ask_json(fleet, laptop, "--expect", "9", code=1)["reasons"])

    laptop.wait_for("complete", name=name, version=office.publish(newer, name)["version"])
    ask_json(fleet, laptop, "--expect", "2", "--wait")


def lose_a_publication(office, path, name="maps"):
    office.stop()
    version = office.publish(write_random(path, 100_000, seed=2), name)["version"]
    [label] = office.state.glob(f"versions/*/{name}@{version}")
    shutil.rmtree(label.parent)
    office.start().wait_for_log("which was signed here")


@pytest.mark.parametrize("name", ["maps", "notes"])
def test_its_status_says_why_there_is_no_go_until_the_record_is_deleted(office, tmp_path, name):
    lose_a_publication(office, tmp_path / "newer", name)
    office.wait_for("complete")
    assert f"the records of {name} v" in office.status()[0]["obstacle"]
    (office.state / f"publications/{name}.last").unlink()
    assert office.status()[0]["obstacle"] is None


def test_a_watch_that_is_under_way_notices_that_deletion(fleet, office, tmp_path):
    lose_a_publication(office, tmp_path / "newer")
    watcher = fleet.machine()
    watcher.launch([KESTREL, "fleet", *office.places[:6], "--expect", "1", "--min-version", "1", "--wait", "--json"])
    wait_until(lambda: watcher.events())
    (office.state / "publications/maps.last").unlink()
    assert watcher.wait_for_exit() == 0


def test_the_only_publisher_confirms_after_many_unchanged_publications(fleet, office, dead_contact, tmp_path):
    office.publish(tmp_path / "v1")
    wait_until((office.state / "publications/maps.heard").exists, "the record of the repeat")
    office.stop()
    for _ in range(14):
        office.publish(tmp_path / "v1")
    office.publish(write_random(tmp_path / "v2", 100_000, seed=2))
    assert exit_beside(fleet, office.start(), dead_contact) == 0


def test_two_publishers_that_are_both_first_contacts_confirm_together(fleet, office, camp):
    office.stop()
    camp.start(peers=[office])
    office.start(peers=[camp], listen=office.address)
    assert fleet.machine().start(EXIT, peers=[office, camp]).wait_for_exit() == 0


def test_the_only_publisher_confirms_after_a_restore(fleet, office, dead_contact, tmp_path):
    office.stop()
    backup = shutil.copytree(office.state, tmp_path / "backup")
    office.publish(write_random(tmp_path / "v2", 100_000, seed=2))
    box = join(fleet, office.start(), "box")
    box.wait_for("complete", version=2)
    office.stop()
    shutil.rmtree(office.state)
    backup.rename(office.state)
    office.start(peers=[box]).wait_for("complete", version=2)
    box.stop()
    office.stop()
    office.publish(write_random(tmp_path / "v3", 100_000, seed=3))
    assert exit_beside(fleet, office.start(), dead_contact) == 0


@pytest.mark.parametrize("role", ["signer", "repeater"])
@pytest.mark.parametrize("publications", [0, 2])
def test_a_second_publisher_of_an_earlier_release_confirms_only_as_a_first_contact(
    dead_contact, tmp_path, role, publications
):
    with fleet_at_home() as (fleet, _, _):
        second = fleet.machine(role)
        restore(STATES / "0.1.0+087e4df-takeovers.tar.gz")
        for seed in range(publications):
            second.publish(write_tree(tmp_path / f"later{seed}", 10_000, seed + 2))
        assert exit_beside(fleet, second.start(), dead_contact) == 1, "it gave 0 on a second publisher's word"
        assert exit_beside(fleet, second, second) == 0


def test_a_blank_machine_that_took_a_bundle_over_confirms_only_as_a_first_contact(fleet, dead_contact, tmp_path):
    standby = fleet.machine()
    standby.publish(write_random(tmp_path / "v5", 1000), "maps", "--number", "5")
    assert exit_beside(fleet, standby.start(), dead_contact) == 1, "it gave 0 on a second publisher's word"
    assert exit_beside(fleet, standby, standby) == 0


def test_a_first_contact_does_not_miss_its_own_address_of_another_family(fleet, office, tmp_path):
    box = join(fleet, office, "box")
    box.wait_for("complete")
    box.stop()
    office.stop()
    (hosts := tmp_path / "hosts").write_text("127.0.0.1 box\n::1 box\n")
    with_hosts = ["unshare", "-m", "sh", "-c", f'mount --bind {hosts} /etc/hosts && exec "$@"', "sh"]
    box.launch([*with_hosts, *box.command(peers=[box.address.replace("127.0.0.1", "box")], listen=box.address)])
    box.wait_for("complete")
    assert fleet.machine().start(EXIT, peers=[box]).wait_for_exit() == 0
