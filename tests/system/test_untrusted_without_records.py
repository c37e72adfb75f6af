"""What becomes of a replaced key's version that is no longer on record, at its publisher or where it is installed."""

import os
import shutil
from contextlib import nullcontext

import pytest
from harness import expect, known_bug, wait_until
from mounted import mounted
from operating import enrol, publish, run_on


@pytest.mark.parametrize(("way", "drive"), [("peer", None), ("peer", "exfat"), ("only", None), ("stick", None)])
def test_a_laptop_that_has_lost_its_state_folder_hides_a_thiefs_bundle(fleet, tmp_path, way, drive):
    office, laptop, thief = (enrol(fleet, name) for name in ("office", "laptop", "thief"))
    publish(office, 1)
    tools = publish(thief, 2, name="tools").read_bytes()
    with mounted(drive, laptop.out) if drive else nullcontext():
        laptop.start(peers=[thief.start()]).wait_for("complete")
        thief.kill()
        laptop.stop()
        recovery = fleet.key.with_name("recovery.key")
        run_on(office.start(), "key", "replace", tmp_path / "new.key", "--recovery", recovery)
        shutil.copy(office.fleet.file, laptop.fleet.file)
        shutil.rmtree(laptop.state)
        if way == "stick":
            office.fleet.key = tmp_path / "new.key"
            publish(office, 3)
            run_on(office, "export", tmp_path / "stick")
            run_on(laptop, "import", tmp_path / "stick", "--out", laptop.out)
        else:
            laptop.start(*(["--only", "maps"] if way == "only" else []), peers=[office])
            laptop.wait_for("complete", name="maps")
            laptop.stop()
        assert not os.path.lexists(laptop.out / "tools")
        assert [path.read_bytes() for path in laptop.out.glob("_versions/tools/*/tools")] == [tools]
        assert (laptop.out / "maps").exists()


@known_bug("nothing says who signed what 0.3.0 installed, if the state folder is lost before the upgrade")
def test_also_one_that_an_earlier_release_installed(fleet, tmp_path):
    office, laptop, thief = (enrol(fleet, name) for name in ("office", "laptop", "thief"))
    publish(office, 1)
    publish(thief, 2, name="tools")
    laptop.start(peers=[thief.start()]).wait_for("complete")
    thief.kill()
    laptop.stop()
    for note in laptop.out.glob(".kestrel/*.head"):  # earlier releases wrote none
        note.unlink()
    run_on(office.start(), "key", "replace", tmp_path / "new.key", "--recovery", fleet.key.with_name("recovery.key"))
    shutil.copy(office.fleet.file, laptop.fleet.file)
    shutil.rmtree(laptop.state)
    laptop.start(peers=[office]).wait_for("complete", name="maps")
    laptop.stop()
    expect(not (laptop.out / "tools").exists(), "programs still find the thief's files")


@pytest.mark.parametrize("signer", ["office", "thief"])
def test_a_laptop_that_is_far_behind_keeps_only_files_that_the_office_signed(fleet, tmp_path, signer):
    office, laptop, stick = fleet.machine("office").start(), enrol(fleet, "laptop"), tmp_path / "stick"
    first = office if signer == "office" else enrol(fleet, "thief").start(peers=[office])
    publish(first, 1)
    for machine in (office, laptop.start(peers=[office])):
        machine.wait_for("complete")
    for machine in {laptop, first} - {office}:
        machine.stop()
    for edition in (2, 3, 4):
        publish(office, edition)
        office.wait_for("complete", version=edition)
    publish(office, 5, name="notes")
    wait_until(lambda: not list(office.state.glob("versions/*/maps@1")))
    (office.state / "publisher/maps.past-ids").unlink()  # earlier releases wrote none
    run_on(office, "key", "replace", tmp_path / "new.key")
    run_on(office, "export", stick, "--name", "notes")
    run_on(laptop, "import", stick, "--out", laptop.out)
    assert (laptop.out / "notes").exists()
    assert (laptop.out / "maps").exists() == (signer == "office")
    assert "untrusted" in laptop.status()[0]["obstacle"]
