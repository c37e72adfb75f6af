"""What a machine does with a thief's versions once it has heard that the key is replaced."""

import pytest
from harness import expect, known_bug, snapshot, wait_until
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


@known_bug("programs are shown an untrusted version until its bundle is published or withdrawn")
def test_a_bundle_that_only_the_thief_published_is_no_longer_shown(theft):
    publish(theft.thief, 2, name="tools")
    theft.laptop.wait_for("complete", name="tools")
    theft.replace_key("--drop", "tools")
    theft.finish_commands()
    expect(not (theft.laptop.out / "tools").exists(), "the thief's files are still in the output folder")
