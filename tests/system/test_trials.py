"""`publish --to` tries a version on a few machines, and `promote` sends it to the rest."""

from types import SimpleNamespace

import pytest
from harness import events_in, kestrel, snapshot, status_text, wait_until, write_random
from operating import gives_a_go
from watching import ask_json, by_name, own_cache  # noqa: F401


def edit(folder, edition):
    with write_random(folder / "data", 600_000).open("r+b") as file:
        for offset in range(0, 600_000, 5000):
            file.seek(offset)
            file.write(bytes([edition]))
    return snapshot(folder)


def sign(machine, command, *options, code=0):
    done = kestrel(command, "maps", *options, "--key", machine.fleet.key, *machine.places[:6], "--json", code=code)
    return done.stderr if code else events_in(done.stdout)[0]


def versions(machine):
    return [event["version"] for event in machine.events("complete")]


@pytest.fixture
def trial(fleet, tmp_path):
    """All have v1, and then the canary has v2."""
    folder = tmp_path / "maps"
    first = edit(folder, 1)
    office = fleet.source(folder)
    canary, other = (fleet.machine(name).start(peers=[office]) for name in ("Canary", "other"))
    for laptop in (canary, other):
        laptop.wait_for("complete")
    second = edit(folder, 2)
    assert office.publish(folder, "maps", "--to", " CANARY ")["to"] == ["canary"]
    canary.wait_for("complete", version=2)
    return SimpleNamespace(folder=folder, first=first, second=second, office=office, canary=canary, other=other)


def test_the_rest_get_the_tried_bytes_only_after_promote(fleet, trial):
    assert "maps v2 is only for canary" in ask_json(fleet, trial.other, "--expect", 3, "--wait")["summary"]
    wait_until(lambda: "maps v2: only for canary" in status_text(trial.other))
    trial.other.verify()
    assert versions(trial.other) == [1]

    assert (sign(trial.office, "promote")["version"], sign(trial.office, "promote")["unchanged"]) == (2, True)
    trial.other.wait_for("complete", version=2)
    assert snapshot(trial.other.out / "maps") == trial.second
    ask_json(fleet, trial.office, "--expect", 3, "--min-version", 2, "--wait")


def test_a_newcomer_gets_the_earlier_version_from_a_machine_on_trial(fleet, trial):
    for machine in (trial.office, trial.other, trial.canary):
        machine.stop()
    laptop = fleet.machine("newcomer").start(peers=[trial.canary.start()])
    laptop.wait_for("complete", version=1)
    assert snapshot(laptop.out / "maps") == trial.first


def test_a_newcomer_gets_the_earlier_version_from_the_publisher_alone(fleet, tmp_path):
    folder, office = tmp_path / "maps", fleet.machine()
    first = edit(folder, 1)
    office.publish(folder)
    for edition in (2, 3):
        tried = edit(folder, edition)
        office.publish(folder, "maps", "--to", "canray")
    office.start()
    laptop = fleet.machine("canary").start("--exit-when-complete", peers=[office])
    assert (laptop.wait_for_exit(), snapshot(laptop.out / "maps")) == (0, first)
    view = ask_json(fleet, office, "--expect", 1, code=1)
    assert "unknown_machine" in view["reasons"]
    assert "canray" in view["summary"]

    edit(folder, 4)
    sign(office, "promote")
    laptop.start(peers=[office]).wait_for("complete", version=3)
    assert snapshot(laptop.out / "maps") == tried
    assert sign(office, "rollback")["content_of"] == 1
    laptop.wait_for("complete", version=4)
    assert snapshot(laptop.out / "maps") == first


def test_a_named_machine_that_is_off_prevents_a_go(fleet, trial):
    ask_json(fleet, trial.office, "--expect", 3, "--wait")
    trial.other.stop()
    edit(trial.folder, 3)
    trial.office.publish(trial.folder, "maps", "--to", "other")
    assert ask_json(fleet, trial.office, "--expect", 3, code=1)["verdict"] == "no_go"
    trial.other.start(peers=[trial.office]).wait_for("complete", version=3)
    ask_json(fleet, trial.office, "--expect", 3, "--wait")
    assert versions(trial.canary) == [1, 2]


def test_rollback_undoes_a_trial_and_disturbs_nobody_else(fleet, trial):
    edit(trial.folder, 3)
    trial.office.publish(trial.folder, "maps", "--to", "canary")
    event = sign(trial.office, "rollback")
    assert (event["version"], event["content_of"], event["to"]) == (4, 1, ["canary"])
    trial.canary.wait_for("complete", version=4)
    assert snapshot(trial.canary.out / "maps") == trial.first
    view = ask_json(fleet, trial.office, "--expect", 3, "--wait")
    assert versions(trial.other) == [1]

    edit(trial.folder, 5)
    trial.office.publish(trial.folder, "maps", "--to", by_name(view)["other"]["id"][:6])
    trial.other.wait_for("complete", version=5)


def test_a_plain_publish_and_a_withdrawal_are_for_all(trial):
    assert "no record of publishing" in sign(trial.canary, "promote", code=2)
    assert not trial.office.publish(trial.folder)["unchanged"]
    trial.other.wait_for("complete", version=3)
    edit(trial.folder, 4)
    trial.office.publish(trial.folder, "maps", "--to", "canary")
    sign(trial.office, "withdraw")
    wait_until(lambda: not any((laptop.out / "maps").exists() for laptop in (trial.canary, trial.other)))
    assert "withdrawn" in sign(trial.office, "promote", code=2)


def test_a_stick_gives_each_machine_its_own_version(fleet, trial, tmp_path):
    stick = tmp_path / "stick"

    def imported_as(name):
        laptop = fleet.machine()
        kestrel("import", stick, *laptop.places, "--name", name)
        return snapshot(laptop.out / "maps")

    kestrel("export", stick, *trial.office.places[:6])
    assert (imported_as("canary"), imported_as("third")) == (trial.second, trial.first)
    sign(trial.office, "promote")
    kestrel("export", stick, *trial.office.places[:6])
    assert imported_as("third") == trial.second


def test_an_update_on_a_stick_starts_from_what_the_fleet_had_before_the_trials(trial, tmp_path):
    third = edit(trial.folder, 3)
    trial.office.publish(trial.folder, "maps", "--to", "canary")
    trial.canary.wait_for("complete", version=3)
    for laptop in (trial.canary, trial.other):
        laptop.stop()
    sign(trial.office, "promote")
    kestrel("export", tmp_path / "stick", "--update", *trial.office.places[:6])
    for laptop in (trial.canary, trial.other):
        kestrel("import", tmp_path / "stick", *laptop.places)
        assert snapshot(laptop.out / "maps") == third


def office_on_trial(fleet, tmp_path, *named):
    """The office has run its command on v1, and has then published a trial."""
    office, canary = fleet.machine("office"), fleet.machine("canary")
    edit(tmp_path / "maps", 1)
    office.publish(tmp_path / "maps", "maps", "--exclude", "*.tmp")
    office.start("--on-complete", f"echo $KESTREL_VERSION >>{tmp_path}/runs").wait_for("hook", exit_code=0)
    edit(tmp_path / "next", 2)
    office.publish(tmp_path / "next", "maps", "--to", "canary", *named)
    canary.start(peers=[office]).wait_for("complete", version=2)
    office.wait_for("complete", version=2)
    ask_json(fleet, office, "--expect", 2, "--wait")
    return office


@pytest.mark.parametrize("named", [False, True])
def test_a_publisher_runs_its_command_on_its_trial_only_if_it_is_named(fleet, tmp_path, named):
    office = office_on_trial(fleet, tmp_path, *(["--to", "office"] if named else []))
    assert (tmp_path / "runs").read_text().split() == ["1", "2"][: 1 + named]
    assert "has not succeeded" not in status_text(office)
    sign(office, "promote")
    wait_until(lambda: len(office.events("hook")) == 2 + named, "the command")


def test_a_publisher_that_keeps_a_copy_has_its_own_trial_there(fleet, tmp_path):
    write_random(tmp_path / "maps/notes.tmp", 10)  # so that it installs a copy
    office = office_on_trial(fleet, tmp_path)
    assert snapshot(office.out / "maps") == snapshot(tmp_path / "next")
    assert (tmp_path / "runs").read_text().split() == ["1", "2"]


def test_a_command_that_a_publisher_is_given_during_its_trial_counts_only_once_it_has_run(fleet, tmp_path):
    office = office_on_trial(fleet, tmp_path)
    office.stop()
    office.start("--on-complete", "exit 1", listen=office.address).wait_for("hook", exit_code=1)
    assert not gives_a_go(office, "--expect", 2)
    office.stop()
    office.start("--on-complete", "true", listen=office.address).wait_for("hook", exit_code=0)
    assert gives_a_go(office, "--expect", 2, "--wait")


@pytest.mark.parametrize("has_missed_one", [False, True])
def test_after_a_restart_it_runs_only_if_it_has_missed_the_version_for_the_rest(fleet, tmp_path, has_missed_one):
    office = office_on_trial(fleet, tmp_path)
    office.stop()
    for number, options in [(3, []), (4, ["--to", "canary"])] * has_missed_one:
        edit(tmp_path / f"v{number}", number)
        office.publish(tmp_path / f"v{number}", "maps", *options)
    office.start("--on-complete", f"echo $KESTREL_VERSION >>{tmp_path}/runs", listen=office.address)
    assert gives_a_go(office, "--expect", 2, "--wait", "--live")
    assert (tmp_path / "runs").read_text().split() == ["1", "4"][: 1 + has_missed_one]


def test_a_command_that_is_owed_for_files_that_the_trial_has_replaced_runs_on_the_trial(fleet, tmp_path):
    office, canary, mended = fleet.machine("office"), fleet.machine("canary"), tmp_path / "mended"
    edit(tmp_path / "maps", 1)
    office.publish(tmp_path / "maps", "maps")
    office.start("--on-complete", f"test -e {mended}").wait_for("hook", exit_code=1)
    edit(tmp_path / "maps", 2)
    office.publish(tmp_path / "maps", "maps", "--to", "canary")
    canary.start(peers=[office])
    office.wait_for("complete", version=2)
    mended.touch()
    office.wait_for("hook", version=2, exit_code=0)
    assert gives_a_go(office, "--expect", 2, "--wait")
