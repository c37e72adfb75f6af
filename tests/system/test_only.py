"""`run --only` has a machine install some bundles, and pass on the news of all."""

import pytest
from harness import events_in, kestrel, snapshot, status_text, wait_until, write_random
from watching import ask_json, by_name, own_cache  # noqa: F401


@pytest.fixture
def office(fleet, tmp_path):
    machine = fleet.machine("office")
    for seed, name in enumerate(["maps-north", "maps-south", "Triage"]):
        machine.publish(write_random(tmp_path / name / "data", 50_000, seed).parent, name)
    return machine.start()


def installed(machine):
    return sorted(path.name for path in machine.out.iterdir() if path.name[0] not in "._")


def skipped(machine):
    return {event["name"]: event["version"] for event in machine.status() if event["event"] == "skipped"}


def sign(machine, *arguments):
    kestrel(*arguments, "--key", machine.fleet.key, *machine.places[:6])


def test_a_laptop_installs_only_its_own_and_counts_as_complete(fleet, office):
    laptop = fleet.machine("laptop").start("--only", "*-North, triage/", "--exit-when-complete", peers=[office])
    assert laptop.wait_for_exit() == 0
    assert installed(laptop) == ["Triage", "maps-north"]
    assert "maps-south v1: left out by --only" in status_text(laptop)
    laptop.verify()
    laptop.start("--only", "*-north", "--only", "triage", peers=[office])
    view = ask_json(fleet, office, "--expect", 2, "--wait")
    assert by_name(view)["laptop"]["only"] == ["*-north", "triage"]
    assert ask_json(fleet, office, "--expect", 2, "--bundle", "maps-south", code=1)["reasons"] == ["too_few"]


def test_news_and_a_holder_are_found_through_a_contact_that_wants_neither(fleet, office, tmp_path):
    box = fleet.machine("box").start("--only", "triage", peers=[office])
    wait_until(lambda: len(skipped(box)) == 2)
    office.stop()
    box.stop()
    box.start("--only", "triage")
    laptop = fleet.machine("laptop").start("--only", "maps-south", peers=[box])
    wait_until(lambda: any(event.get("name") == "maps-south" for event in laptop.status()))
    office.start(peers=[box])
    laptop.wait_for("complete", name="maps-south")
    assert snapshot(laptop.out / "maps-south") == snapshot(tmp_path / "maps-south")
    assert "maps-south" not in installed(box)


def test_a_pattern_that_matches_nothing_fails_every_check(fleet, office):
    options = ["--only", "triage", "--only", "maps-nroth"]
    laptop = fleet.machine("laptop").start(*options, "--exit-when-complete", peers=[office])
    assert laptop.wait_for_exit() == 1
    assert "maps-nroth" in status_text(laptop)
    assert "maps-nroth" in laptop.verify(code=1).stdout
    laptop.start(*options, peers=[office]).wait_for("complete")

    def state():
        return by_name(ask_json(fleet, office, "--expect", 2, code=1)).get("laptop", {}).get("state")

    wait_until(lambda: state() == "unmatched_pattern")


@pytest.mark.parametrize("hears_the_withdrawal", [True, False])
def test_a_bundle_that_is_dropped_stays_as_it_is_until_it_is_withdrawn(fleet, office, tmp_path, hears_the_withdrawal):
    laptop = fleet.machine("laptop").start("--exit-when-complete", peers=[office])
    assert laptop.wait_for_exit() == 0
    first = snapshot(tmp_path / "maps-south")
    office.publish(write_random(tmp_path / "maps-south/more", 1000).parent, "maps-south")
    laptop.start("--only", "triage", peers=[office])
    wait_until(lambda: skipped(laptop).get("maps-south") == 2)
    ask_json(fleet, office, "--expect", 2, "--wait")
    laptop.stop()
    assert snapshot(laptop.out / "maps-south") == first

    sign(office, "withdraw", "maps-south")
    assert ask_json(fleet, office, "--expect", 2, code=1)["verdict"] == "no_go"
    if not hears_the_withdrawal:
        office.publish(tmp_path / "maps-south", "maps-south")
    laptop.start("--only", "triage", peers=[office])
    wait_until(lambda: installed(laptop) == ["Triage", "maps-north"])
    ask_json(fleet, office, "--expect", 2, "--wait")
    laptop.verify()
    assert installed(laptop) == ["Triage", "maps-north"]


def test_a_wider_pattern_fetches_what_was_left_out(fleet, office):
    laptop = fleet.machine("laptop")
    for options in (["--only", "triage"], []):
        assert laptop.start(*options, "--exit-when-complete", peers=[office]).wait_for_exit() == 0
    assert installed(laptop) == ["Triage", "maps-north", "maps-south"]
    assert not skipped(laptop)


def test_import_goes_by_the_settings_file(fleet, office, tmp_path):
    kestrel("export", tmp_path / "stick", *office.places[:6])
    settings = tmp_path / "kestrel.toml"
    settings.write_text('only = ["maps-s*"]\n')
    laptop = fleet.machine("laptop")
    done = kestrel("import", tmp_path / "stick", "--config", settings, *laptop.places[2:], "--json")
    assert [event["name"] for event in events_in(done.stdout, "complete")] == installed(laptop) == ["maps-south"]
