"""No machine drops out of a verdict because it waits, is forgotten, or stands in a row that looks like none."""

import shutil

import pytest
from harness import wait_until
from operating import enrol, publish, run_on
from test_evidence import roster  # noqa: F401
from watching import ask, ask_json

# ruff: noqa: F811


@pytest.fixture
def office(fleet):
    machine = fleet.machine("office")
    publish(machine, 1)
    return machine.start()


def settle(office, name, site, *options):
    machine = enrol(office.fleet, name).start("--site", site, *options, peers=[office])
    machine.wait_for("complete")
    return machine


def set_up_anew_after_a_revocation(office, machine, site):
    lost = settle(office, "lost", "depot")
    run_on(office, "revoke", "lost", "--key", office.fleet.key)
    for stopped in (lost, machine):
        stopped.stop()
    publish(office, 2)
    shutil.rmtree(machine.state)
    machine.start("--site", site, peers=[office]).wait_for("trust", standing="waiting")
    wait_until(lambda: ask_json(office.fleet, office, code=1)["waiting"])


def test_a_laptop_that_waits_is_at_the_site_that_it_reports(fleet, office, roster):
    ready = settle(office, "a", "north")
    set_up_anew_after_a_revocation(office, settle(office, "b", "depot"), "north")
    ready.wait_for("complete", version=2)
    ask(fleet, office, *roster("a\nb"), "--site", "north", code=1)


@pytest.mark.parametrize("label", ["Dar\u02bfa", "Deraa", "\u062f\u0631\u0639\u0627"])
def test_no_spelling_of_a_site_hides_an_unready_laptop(fleet, office, roster, label):
    settle(office, "a", "Dar'a")
    settle(office, "b", label, "--on-complete", "false")
    for rows in ("a\nb", f"name,site\na,Dar'a\nb,{label}"):
        ask(fleet, office, *roster(rows), "--site", "Dar'a", code=1)
    ask(fleet, office, *roster("a\nb"), "--site", "Dar'a", "--expect", "2", code=1)


def test_a_bundle_has_not_gone_while_a_laptop_waits(fleet, office):
    stranger, lost = enrol(fleet, "b"), settle(office, "lost", "depot")
    run_on(office, "revoke", "lost", "--key", fleet.key)
    lost.stop()
    run_on(office, "withdraw", "maps", "--key", fleet.key)
    stranger.start(peers=[office])
    view = wait_until(lambda: (it := ask_json(fleet, office, code=1))["states"]["removed"] and it["waiting"] and it)
    assert not view["withdrawn"]
    assert "may still be on: b" in view["summary"]


def test_a_forgotten_laptop_is_missing_at_the_site_that_it_reported(fleet, office, roster):
    _, moved, _ = (settle(office, *each) for each in (("a", "north"), ("b", "north"), ("d", "depot")))
    moved.stop()
    rows = roster("name,site\na,north\nb,depot\nd,depot")
    wait_until(lambda: ask_json(fleet, office, "--forget", "1s", code=1)["known"] == 3)
    assert ask_json(fleet, office, *rows, "--site", "north", "--forget", "1s", code=1)["missing"] == ["b"]


def test_a_first_row_is_no_heading_if_a_machine_has_that_name(fleet, office, roster):
    settle(office, "laptop", "north", "--on-complete", "false")
    ask(fleet, office, *roster("laptop,north\noffice,north"), code=1)


def test_a_numbered_row_is_not_taken_for_a_comment(fleet, office, roster):
    assert "line 3 could be a comment" in ask(fleet, office, *roster("No.,Name\n#1,office\n# 2,b"), code=2).stderr


def test_a_list_of_unfinished_namesakes_can_be_the_next_roster(fleet, office, roster):
    for folder in ("one", "other"):
        settle(office, folder, "north", "--name", "twin", "--on-complete", "false")
    rows = ask(fleet, office, "--csv", "--unfinished", code=1).stdout.splitlines()
    assert len(rows) == 3
    assert ask_json(fleet, office, *roster("\n".join(rows)), code=1)["expected"] == 2
