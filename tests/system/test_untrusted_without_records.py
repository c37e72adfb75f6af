"""What becomes of a replaced key's version that is no longer on record, at its publisher or where it is installed."""

import os
import shutil
from contextlib import nullcontext
from pathlib import Path

import pytest
from cards import name_of
from harness import wait_until, write_random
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
        assert not os.path.lexists(name_of(laptop, "tools"))
        assert [path.read_bytes() for path in laptop.out.glob("_versions/tools/*/tools")] == [tools]
        assert name_of(laptop).exists()


def forget_the_heads(laptop):
    """As if an earlier release had installed its bundles, and the state folder were lost since."""
    for note in [*laptop.out.glob(".kestrel/_home.*"), *laptop.out.glob(".kestrel/_s*")]:
        note.unlink()
    shutil.rmtree(laptop.state)


@pytest.mark.parametrize(("options", "drive"), [([], None), (["--only", "maps"], None), ([], "exfat")])
def test_also_one_that_an_earlier_release_installed(fleet, tmp_path, options, drive):
    office, laptop, thief = (enrol(fleet, name) for name in ("office", "laptop", "thief"))
    publish(office, 1)
    thief.publish(write_random(tmp_path / "tools/run", 1000).parent, "tools")
    with mounted(drive, laptop.out) if drive else nullcontext():
        shown = Path(laptop.start(peers=[thief.start()]).wait_for("complete")["path"])
        thief.kill()
        laptop.stop()
        (shown / "run").write_text("a patient")
        recovery = fleet.key.with_name("recovery.key")
        run_on(office.start(), "key", "replace", tmp_path / "new.key", "--recovery", recovery)
        shutil.copy(office.fleet.file, laptop.fleet.file)
        forget_the_heads(laptop)
        assert laptop.start("--exit-when-complete", *options, peers=[office]).wait_for_exit() == 0
        assert not shown.exists()
        assert [path.read_text() for path in laptop.out.glob("_versions/tools/*/tools/run")] == ["a patient"]


@pytest.mark.parametrize("updated", [False, True])
def test_an_honest_one_returns_without_being_fetched_again(fleet, tmp_path, updated):
    office, laptop = fleet.machine("office").start(), enrol(fleet, "laptop")
    office.publish(folder := write_random(tmp_path / "maps/large", 2_000_000).parent)
    assert laptop.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
    run_on(office, "key", "replace", tmp_path / "new.key")
    fleet.key = tmp_path / "new.key"
    laptop.start(peers=[office]).wait_for("trust", replaced=1)
    laptop.stop()
    if updated:
        office.publish(write_random(folder / "small", 100).parent)
        office.wait_for("complete", version=2)
    shutil.copy(office.fleet.file, laptop.fleet.file)
    forget_the_heads(laptop)
    assert laptop.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
    assert laptop.events("progress")[-1]["packets_received"] < 1000
    laptop.verify()


@pytest.mark.parametrize("signer", ["office", "thief"])
def test_a_laptop_that_is_far_behind_shows_nothing_that_the_replacement_has_not_kept(fleet, tmp_path, signer):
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
    assert not name_of(laptop).exists()
    assert list(laptop.out.glob("_versions/maps/*/maps"))
    assert "untrusted" in laptop.status()[0]["obstacle"]
