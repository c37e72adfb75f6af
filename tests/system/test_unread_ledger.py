"""A publisher that has lost the records of its last version does not stand for the one before."""

import shutil
import subprocess
from contextlib import suppress

import pytest
from harness import KESTREL, WITHOUT_OVERRIDE, kestrel, wait_until, write_random
from held_link import HeldLink
from test_fleet import join

EXIT = "--exit-when-complete"


@pytest.fixture
def office(fleet, tmp_path):
    return fleet.source(write_random(tmp_path / "v1", 4_000_000), "--name", "office")


def lose_the_next_version(office, tmp_path, closed=False):
    office.stop()
    office.publish(write_random(tmp_path / "v2", 4_000_000, seed=2))
    [label] = office.state.glob("versions/*/maps@2")
    (label.parent / "ledger").chmod(0)
    if closed:
        (office.state / "publications").chmod(0)
    office.launch([*WITHOUT_OVERRIDE, *office.command("--name", "office")])
    office.address = office.wait_for("listening")["address"]
    office.wait_for_log("that version is left out")


def test_a_publisher_that_cannot_read_its_last_ledger_prevents_a_go(fleet, office, tmp_path):
    join(fleet, office, "laptop").wait_for("complete")
    lose_the_next_version(office, tmp_path)
    join(fleet, office, "other").wait_for("complete")
    places = ["--config", "/dev/null", "--fleet", fleet.file, "--state", tmp_path / "none", "--peer", office.address]
    command = [KESTREL, "fleet", *places, "--expect", "3", "--wait", "--timeout", "15s"]
    assert subprocess.run(list(map(str, command)), capture_output=True, check=False).returncode == 1, "go for v1"


@pytest.mark.parametrize("closed", [False, True], ids=["ledger", "publications too"])
def test_nor_does_it_confirm_the_version_before(fleet, office, tmp_path, closed):
    assert join(fleet, office, "first", EXIT).wait_for_exit() == 0
    lose_the_next_version(office, tmp_path, closed)
    laptop = join(fleet, office, "laptop", EXIT)
    laptop.wait_for("complete", version=1)
    with suppress(subprocess.TimeoutExpired):
        assert laptop.process.wait(15) != 0, "it exits with 0 on v1"


def test_status_names_the_only_publication_if_it_is_lost(office):
    office.stop()
    [label] = office.state.glob("versions/*/maps@1")
    shutil.rmtree(label.parent)
    assert "maps" in kestrel("status", *office.start().places[:6]).stdout, "it says that there are no bundles yet"


def test_status_names_it_though_no_peer_has_run(fleet, tmp_path):
    office = fleet.machine()
    office.publish(write_random(tmp_path / "v1", 1000))
    [label] = office.state.glob("versions/*/maps@1")
    shutil.rmtree(label.parent)
    assert "maps" in kestrel("status", *office.places[:6]).stdout, "it says that there are no bundles yet"


def damage_the_record_of_a_bundle_that_is_gone(office, tmp_path):
    office.stop()
    office.publish(write_random(tmp_path / "tools", 1000, seed=2), "tools")
    [label] = office.state.glob("versions/*/tools@1")
    shutil.rmtree(label.parent)
    (office.state / "publications/tools.last").write_bytes(b"")
    office.start().wait_for("complete")


def test_a_damaged_record_of_a_bundle_that_is_gone_is_named_and_prevents_a_go(office, tmp_path):
    damage_the_record_of_a_bundle_that_is_gone(office, tmp_path)
    assert office.status()[0]["obstacle"]
    office.wait_for_log("publications/tools.last")
    kestrel("fleet", *office.places[:6], "--expect", "1", "--wait", "--timeout", "10s", code=1)


def test_status_names_that_bundle_too(office, tmp_path):
    damage_the_record_of_a_bundle_that_is_gone(office, tmp_path)
    maps, tools = office.status()
    assert "tools" in maps["obstacle"], "it seems to be about maps"
    assert (tools["name"], tools["complete"]) == ("tools", False)


def test_status_names_a_lost_version_while_the_one_before_is_incomplete(office, tmp_path):
    laptop = office.fleet.machine()
    with HeldLink(office) as link:
        laptop.start(peers=[link]).wait_for("progress")
        wait_until(laptop.status)
        laptop.stop()
    laptop.publish(write_random(tmp_path / "v2", 4_000_000, seed=2))
    [label] = laptop.state.glob("versions/*/maps@2")
    shutil.rmtree(label.parent)
    [maps] = laptop.status()
    assert "maps v2" in (maps["obstacle"] or maps["problem"])
