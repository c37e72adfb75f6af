"""A go needs evidence for each machine that was asked about."""

import shutil

import pytest
from harness import kestrel, write_random
from watching import ask, ask_json, by_name, join


@pytest.fixture
def edition(tmp_path):
    return lambda number: write_random(tmp_path / f"v{number}", 1000, seed=number)


@pytest.fixture
def office(fleet, edition):
    return fleet.source(edition(1), "--name", "office")


@pytest.fixture
def roster(tmp_path):
    def write(text):
        (tmp_path / "roster").write_text(text)
        return ["--roster", tmp_path / "roster"]

    return write


def sign(machine, *words):
    kestrel(*words, "--key", machine.fleet.key, *machine.places[:6])


@pytest.mark.parametrize("more", [[], ["--bundle", "maps"]], ids=["all", "one"])
def test_the_lowest_version_is_owed_by_laptops_that_no_version_is_meant_for(fleet, edition, roster, more):
    office = fleet.machine()
    office.publish(edition(1), "maps", "--to", "c1")
    join(fleet, office.start(), "c2")
    join(fleet, office, "c1").wait_for("complete")
    view = ask_json(fleet, office, *roster("c1\nc2\n"), "--min-version", 1, *more, code=1)
    assert {name: peer["state"] for name, peer in by_name(view).items()} == {"c1": "verified", "c2": "no_bundle"}


@pytest.mark.parametrize(
    ("rows", "label", "said"),
    [
        ("n1,North\nn2,North\nn3,North\n", "North", "Missing: n3."),
        ("n1,camp-north\nn3,camp-nroth\n", "depot", "heard there: n3 (camp-nroth)."),
        ("n1,camp-north\nn2,North\n", None, "hook failed (n2)"),
        ("n1,\nn2,\n", "Camp North", "hook failed (n2)"),
    ],
    ids=["word_as_label", "mistyped_row", "no_label", "two_labels"],
)
def test_a_site_that_is_spelt_in_two_ways_hides_no_laptop(fleet, office, roster, rows, label, said):
    join(fleet, office, "n1", "--site", "camp-north").wait_for("complete")
    join(fleet, office, "n2", "--on-complete", "false", *(["--site", label] if label else [])).wait_for("hook")
    assert said in ask(fleet, office, *roster("Name,Site\n" + rows), "--site", "camp-north", code=1).stdout


def test_a_lettered_laptop_is_no_heading(fleet, office, roster):
    assert ask_json(fleet, office, *roster("laptop-s\noffice\n"), code=1)["missing"] == ["laptop-s"]


def test_a_heading_that_a_machine_is_called_by_is_that_machine(fleet, office, roster):
    join(fleet, office, "kestrel", "--on-complete", "false").wait_for("hook")
    assert "(kestrel)" in ask(fleet, office, *roster("kestrel\noffice\n"), code=1).stdout


def test_a_title_is_passed_over_and_named(fleet, office, roster):
    assert "Convoy to the north" in ask(fleet, office, *roster("Convoy to the north,\n,\nName,Site\noffice,\n")).stderr


def test_a_name_like_a_comment_stays_on_a_roster_that_the_command_wrote(fleet, office, roster):
    join(fleet, office, "# 3").wait_for("complete")
    written = ask(fleet, office, "--expect", 2, "--wait", "--csv").stdout
    assert sorted(by_name(ask_json(fleet, office, *roster(written)))) == ["# 3", "office"]


@pytest.mark.parametrize("fate", ["revoked", "wiped", "does_without"])
def test_a_trial_that_can_reach_no_laptop_gets_no_go(fleet, office, edition, roster, fate):
    tester, named = join(fleet, office, "tester"), "tester"
    tester.wait_for("complete")
    if fate == "wiped":
        named = by_name(ask_json(fleet, office, "--expect", 2, "--wait"))["tester"]["id"][:12]
    tester.stop()
    if fate == "revoked":
        sign(office, "revoke", "tester")
    elif fate == "wiped":
        shutil.rmtree(tester.state)
        tester.start("--name", "tester", peers=[office]).wait_for("complete")
    else:
        office.publish(edition(3), "forms")
        tester.start("--name", "tester", "--only", "forms", peers=[office]).wait_for("complete")
    office.publish(edition(2), "maps", "--to", named)
    office.wait_for("complete", version=2)
    assert ask_json(fleet, office, *roster("office\n"), code=1)["reasons"] == ["unknown_machine"]


def test_a_rollback_ends_a_trial_for_a_misspelt_name(fleet, office, edition):
    office.publish(edition(2), "maps", "--to", "tseter")
    sign(office, "rollback", "maps")
    office.wait_for("complete", version=3)
    ask(fleet, office, "--expect", 1)


@pytest.mark.parametrize("signed_last", [False, True], ids=["former", "running"])
def test_one_of_two_publishers_does_not_vouch_for_a_camp_that_is_cut_off(fleet, edition, roster, signed_last):
    office = fleet.machine("office").start()
    branch, camp = (fleet.machine(name).start(peers=[office]) for name in ("branch", "camp"))
    first, second = (office, branch) if signed_last else (branch, office)
    first.publish(edition(1))
    second.wait_for("complete")
    if not signed_last:
        branch.stop()
    second.publish(edition(2))
    for machine in (office, camp):
        machine.wait_for("complete", version=2)
    office.stop()
    office.publish(edition(3))
    done = kestrel("fleet", *branch.places[:6], "--peer", camp.address, *roster("camp\n"), code=1)
    assert done.stdout.startswith("UNCONFIRMED")


def test_a_relay_that_is_paused_or_dead_is_named_so_and_must_answer_a_live_roster(fleet, office, roster):
    box = join(fleet, office, "box", "--relay-only")
    both = roster("office\nbox\n")
    kestrel("pause", "--config", "/dev/null", "--state", box.state)
    assert "install nothing: box (paused)." in ask(fleet, office, *both, "--wait").stdout
    box.stop()
    assert by_name(ask_json(fleet, office, *both, "--live", code=1))["box"]["state"] == "silent"


def test_a_relay_that_cannot_remove_a_withdrawn_file_is_named(fleet, office):
    box = join(fleet, office, "box")
    box.wait_for("complete")
    box.stop()
    with (box.out / "maps").open("ab") as file:
        file.write(b"a note")
    box.start("--name", "box", "--relay-only", peers=[office])
    sign(office, "withdraw", "maps")
    office.wait_for("withdrawn")
    view = ask_json(fleet, office, code=1)
    assert not view["withdrawn"]
    assert "It may still be on: box." in view["summary"]
