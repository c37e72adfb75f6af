"""What a machine does with a thief's versions once it has heard that the key is replaced."""

import os
import shutil
from contextlib import nullcontext
from pathlib import Path

import pytest
from cards import name_of
from harness import expect, known_bug, snapshot, wait_until, write_random
from mounted import mounted
from operating import enrol, event_of, publish, run_on, versions_on


class Theft:
    """The office has published maps, and the laptop has them. The laptop's command lasts until it is released."""

    def __init__(self, fleet, folder):
        self.key, self.released, self.runs = folder / "new.key", folder / "released", folder / "runs"
        self.recovery = fleet.key.with_name("recovery.key")
        self.office, self.laptop, self.thief = (enrol(fleet, name) for name in ("office", "laptop", "thief"))
        self.honest = snapshot(publish(self.office, 1))
        self.office.start()
        command = (
            f"echo $KESTREL_NAME $KESTREL_VERSION >> {self.runs}; until test -e {self.released}; do sleep .05; done"
        )
        self.laptop.start("--on-complete", command, peers=[self.office])
        self.thief.start(peers=[self.office]).wait_for("complete")
        wait_until(self.runs.exists, "the first command")

    def replace_key(self, *options):
        self.thief.stop()
        run_on(self.office, "key", "replace", self.key, "--recovery", self.recovery, *options)
        self.office.fleet.key = self.key
        self.laptop.wait_for("trust", replaced=1)

    def status(self, name="maps"):
        return next((event for event in self.laptop.status() if event["name"] == name), {})

    def finish_commands(self):
        """Commands take turns, so any that was due has run before that of a new bundle."""
        self.released.touch()
        publish(self.office, 9, name="last")
        self.laptop.wait_for("hook", name="last")
        return self.runs.read_text().splitlines()


@pytest.fixture
def theft(fleet, tmp_path):
    scene = Theft(fleet, tmp_path)
    yield scene
    scene.released.touch()


@pytest.mark.parametrize("deed", ["publish", "withdraw"])
def test_what_waited_for_its_turn_is_not_carried_out(theft, deed):
    if deed == "publish":
        publish(theft.thief, 2)
    else:
        run_on(theft.thief, "withdraw", "maps", "--key", theft.thief.fleet.key)
    wait_until(lambda: theft.status()["version"] == 2 and theft.status()["problem"], "the wait for the command")
    theft.replace_key("--drop", "maps")
    assert theft.finish_commands() == ["maps 1", "last 1"]
    theft.laptop.stop()
    theft.laptop.start().wait_for("complete", name="maps", version=1)
    assert snapshot(theft.laptop.out / "maps") == theft.honest
    assert theft.status()["version"] == 1


def test_a_version_that_is_installed_is_not_run_and_counts_nowhere(theft):
    publish(theft.thief, 2, name="tools")
    theft.laptop.wait_for("complete", name="tools")
    theft.replace_key("--drop", "tools")
    assert theft.finish_commands() == ["maps 1", "last 1"]
    assert "untrusted" in theft.status("tools")["obstacle"]
    theft.laptop.stop()
    assert theft.laptop.start("--exit-when-complete", peers=[theft.office]).wait_for_exit() == 1


def test_only_a_version_from_after_the_replacement_takes_the_place_of_a_higher_number(fleet, tmp_path):
    office, laptop, thief = (enrol(fleet, name) for name in ("office", "laptop", "thief"))
    publish(office, 1)
    laptop.start(peers=[office.start()]).wait_for("complete")
    laptop.stop()
    office.fleet.key = tmp_path / "new.key"
    run_on(office, "key", "replace", office.fleet.key, "--recovery", fleet.key.with_name("recovery.key"))
    office.stop()
    publish(thief, 2, "--number", 50)
    laptop.start(peers=[thief.start()]).wait_for("complete", version=50)
    thief.kill()
    publish(office, 9, name="last")
    office.start(peers=[laptop])
    laptop.wait_for("complete", name="last")
    assert versions_on(laptop)["maps"] == 50
    honest = publish(office, 3)
    laptop.wait_for("complete", version=2)
    wait_until(lambda: snapshot(laptop.out / "maps") == snapshot(honest), "the office's files")
    laptop.stop()
    assert laptop.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
    laptop.verify()


def test_a_version_that_was_withdrawn_before_the_theft_does_not_return(fleet, tmp_path):
    office, stale = enrol(fleet, "office").start(), enrol(fleet, "stale")
    thief = enrol(fleet, "thief", key=tmp_path / "second.key").start(peers=[office])
    publish(office, 1)
    stale.start(peers=[office]).wait_for("complete")
    stale.stop()
    stolen = event_of(office, "key", "add", thief.fleet.key, "--recovery", fleet.key.with_name("recovery.key"))["id"]
    thief.wait_for("trust", publishers=2)
    run_on(office, "withdraw", "maps", "--key", fleet.key)
    thief.wait_for("withdrawn")
    publish(thief, 3)
    office.wait_for("complete", version=3)
    wait_until(lambda: len(list((office.state / "versions").iterdir())) == 1, "the pruning")
    replace = ["--recovery", fleet.key.with_name("recovery.key"), "--old", stolen, "--drop", "maps"]
    run_on(office, "key", "replace", tmp_path / "new.key", *replace)
    stale.start(peers=[office]).wait_for("trust", replaced=1)
    publish(stale, 9, name="last")
    office.wait_for("complete", name="last")
    assert versions_on(office) == {"maps": 3, "last": 1}


def wait_until_hidden(machine, name):
    wait_until(lambda: not os.path.lexists(name_of(machine, name)), f"{name} to leave the output folder")


@pytest.mark.parametrize("options", [[], ["--only", "maps"]], ids=["taken", "left_out"])
def test_a_bundle_that_only_the_thief_published_is_hidden_until_it_is_withdrawn(theft, options):
    theft.released.touch()
    publish(theft.thief, 2, name="tools")
    theft.laptop.wait_for("complete", name="tools")
    theft.laptop.stop()
    theft.laptop.start(*options, peers=[theft.office])
    theft.replace_key("--drop", "tools")
    wait_until_hidden(theft.laptop, "tools")
    assert snapshot(theft.laptop.out / "maps") == theft.honest
    run_on(theft.office, "withdraw", "tools", "--key", theft.key)
    wait_until(lambda: not list(theft.laptop.out.glob("_versions/tools/*/tools")), "the removal")


@pytest.mark.parametrize("drive", [None, "exfat"])
def test_a_hidden_version_keeps_a_users_work_and_returns_once_it_is_signed_again(fleet, tmp_path, drive):
    office, branch, laptop = (enrol(fleet, name) for name in ("office", "branch", "laptop"))
    folder = write_random(tmp_path / "forms/blank", 2_000_000).parent
    branch.publish(folder)
    branch.start(peers=[office.start()])
    office.wait_for("complete")
    branch.stop()
    with mounted(drive, laptop.out) if drive else nullcontext():
        laptop.start(peers=[office]).wait_for("complete")
        (name_of(laptop) / "filled").write_text("a patient")
        office.fleet.key = tmp_path / "new.key"
        recovery = fleet.key.with_name("recovery.key")
        run_on(office, "key", "replace", office.fleet.key, "--recovery", recovery, "--drop", "maps")
        for machine in (office, laptop):
            wait_until_hidden(machine, "maps")
        laptop.kill()
        laptop.start(peers=[office])
        wait_until(lambda: "are kept in" in (laptop.status()[0]["problem"] or ""))
        [status] = laptop.status()
        kept = Path(status["path"])
        assert not status["complete"]
        assert (kept / "blank").read_bytes() == (folder / "blank").read_bytes()

        office.publish(folder)
        for machine in (office, laptop):
            machine.wait_for("complete", version=2)
            assert (name_of(machine) / "blank").read_bytes() == (folder / "blank").read_bytes()
        assert laptop.events("progress")[-1]["packets_received"] < 100
        laptop.stop()
        assert laptop.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
        assert (kept / "filled").read_text() == "a patient"


@known_bug("a laptop that had a thief's version gets the valid one back only when that is published again")
def test_the_version_before_a_dropped_one_returns(theft):
    theft.released.touch()
    publish(theft.thief, 2)
    theft.laptop.wait_for("hook", version=2)
    theft.replace_key("--drop", "maps")
    theft.finish_commands()
    expect(theft.status()["version"] == 1, "it has no files until the office publishes")


def test_an_import_that_brings_word_of_the_replacement_hides_it_too(theft, tmp_path):
    theft.released.touch()
    publish(theft.thief, 2, name="tools")
    theft.laptop.wait_for("hook", name="tools")
    theft.office.wait_for("complete", name="tools")
    theft.laptop.stop()
    theft.thief.stop()
    run_on(theft.office, "key", "replace", theft.key, "--recovery", theft.recovery, "--drop", "tools")
    (stick := tmp_path / "stick").mkdir()
    run_on(theft.office, "export", stick, "--name", "maps")
    run_on(theft.laptop, "import", stick, "--out", theft.laptop.out)
    assert not os.path.lexists(theft.laptop.out / "tools")


@pytest.mark.parametrize("had_heard", [False, True])
def test_a_laptop_that_lost_its_state_does_not_go_back_behind_an_untrusted_version(fleet, tmp_path, had_heard):
    office, laptop, branch = (enrol(fleet, name) for name in ("office", "laptop", "branch"))
    publish(office, 1)
    laptop.start(peers=[office.start()]).wait_for("complete")
    laptop.stop()
    office.fleet.key = tmp_path / "new.key"
    run_on(office, "key", "replace", office.fleet.key, "--recovery", fleet.key.with_name("recovery.key"))
    office.stop()
    later = publish(branch, 2, "--number", 5)
    laptop.start(peers=[branch.start()]).wait_for("complete", version=5)
    branch.kill()
    laptop.stop()
    office.start()
    if had_heard:
        wait_until_hidden(laptop.start(peers=[office]), "maps")
        laptop.stop()
    shutil.rmtree(laptop.state)
    shutil.copy(office.fleet.file, laptop.fleet.file)
    laptop.start(peers=[office])
    wait_until(lambda: laptop.events("complete") or "are kept in" in str(laptop.status()))
    assert not laptop.events("complete")
    assert snapshot(Path(laptop.status()[0]["path"])) == snapshot(later)
    wait_until(lambda: "untrusted" in str(event_of(office, "fleet", "--expect", 9, code=1)["peers"]))
    honest = publish(office, 3)
    laptop.wait_for("complete", version=2)
    assert snapshot(laptop.out / "maps") == snapshot(honest)


def test_an_old_withdrawal_of_a_bundle_that_is_left_out_prevents_no_go(fleet, tmp_path):
    office, laptop = enrol(fleet, "office"), enrol(fleet, "laptop")
    publish(office, 1)
    publish(office, 2, name="forms")
    laptop.start(peers=[office.start()]).wait_for("complete", name="maps")
    run_on(office, "withdraw", "maps", "--key", fleet.key)
    laptop.wait_for("withdrawn")
    laptop.stop()
    publish(office, 3)
    office.fleet.key = tmp_path / "new.key"
    recovery = fleet.key.with_name("recovery.key")
    run_on(office, "key", "replace", office.fleet.key, "--recovery", recovery, "--drop", "maps")
    publish(office, 4)
    assert laptop.start("--only", "forms", "--exit-when-complete", peers=[office]).wait_for_exit() == 0
    run_on(office, "fleet", "--expect", 2, "--wait")
