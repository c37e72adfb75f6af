"""The page says nothing good of a row that it is not true of, and its numbers are those of its lists."""

import pytest
from browser import ENTER
from harness import kestrel, wait_until, write_random
from operating import enrol, publish, run_on
from test_page_lists import shows
from test_page_use import browser, click, lists, load_roster, office, open_page, redraw  # noqa: F401
from watching import join, page_says

# ruff: noqa: F811


def banner(browser):
    return browser.run("return byId('banner').innerText")


def test_there_is_no_go_over_a_laptop_that_waits(fleet, office, browser):
    late = enrol(fleet, "late")
    run_on(office, "revoke", "ab" * 32)
    open_page(browser, office, "?expect=1")
    shows(browser, "#verdict", "GO")
    late.start(peers=[office])
    browser.type("#search", "late")
    lists(browser, "late")
    wait_until(lambda: browser.texts("#verdict") != ["COUNTING"])
    assert browser.texts("#verdict") == ["NO-GO"]
    assert browser.texts("#sites .good") == []
    assert "1 waiting" in browser.texts("#states button")


def test_nor_over_a_search_for_one_that_was_never_heard(office, browser):
    open_page(browser, office, "?expect=1&search=laptop")
    assert browser.texts("#verdict") == ["NO MATCH"]
    open_page(browser, office, "?expect=1&search=office")
    assert browser.texts("#verdict") == ["GO"]


def test_a_withdrawal_says_which_site_it_has_reached(fleet, office, browser):
    publish(office, 2, name="docs")
    depot, camp = join(fleet, office, "d1", "--site", "depot"), join(fleet, office, "c1", "--site", "camp")
    for laptop in (depot, camp):
        laptop.wait_for("complete", name="docs")
    camp.stop()
    run_on(office, "withdraw", "docs")
    open_page(browser, office, "?bundle=docs&site=depot")
    shows(browser, "#verdict", "WITHDRAWN")
    assert browser.texts("#covers div") == ["only the site depot", "only the bundle docs"]
    assert "may still be on: c1 (camp)" in banner(browser)


@pytest.mark.parametrize(("query", "verified"), [("?site=depot&expect=2", "1 of 2"), ("?expect=3", "1 of 1")])
def test_a_site_is_not_done_while_it_may_lack_a_machine(fleet, office, browser, query, verified):
    join(fleet, office, "d1", "--site", "depot").wait_for("complete")
    page_says(office, lambda view: view["verified"] == 2)
    open_page(browser, office, query)
    assert browser.texts("#verdict") == ["NO-GO"]
    assert browser.texts("#sites .good") == []
    assert "done" not in browser.texts("#sites td")
    assert verified in browser.texts("#sites td")
    assert ("Never heard from" in banner(browser)) == ("site" not in query)


def test_a_site_is_done_while_only_another_holds_the_go_back(fleet, office, browser):
    join(fleet, office, "d1", "--site", "depot", "--on-complete", "false").wait_for("hook")
    open_page(browser, office, "?expect=2")
    shows(browser, "#sites tr:has(.good) button", "no label")


def test_a_laptop_with_no_label_is_not_called_unheard(fleet, office, browser):
    for name, label in (("d1", ["--site", "depot"]), ("d2", [])):
        join(fleet, office, name, *label).wait_for("complete")
    open_page(browser, office, "?site=depot&expect=2")
    assert "Never heard from" not in banner(browser)
    assert "d2" in banner(browser)


def test_one_site_is_one_row(fleet, office, browser):
    for name, label in (("a", "Camp North"), ("b", "camp-north")):
        join(fleet, office, name, "--site", label).wait_for("complete")
    page_says(office, lambda view: view["verified"] == 3)
    open_page(browser, office)
    assert sorted(browser.texts("#sites button")) == ["camp north", "no label"]
    click(browser, "#sites button[value='camp north']")
    lists(browser, "a", "b")


def test_a_tag_lists_as_many_rows_as_it_says(fleet, office, browser):
    behind, ready, _, _ = laptops = [join(fleet, office, name) for name in ("behind", "ready", "unverified", "ready")]
    for laptop in laptops:
        laptop.wait_for("complete")
    kestrel("pause", "--config", "/dev/null", "--state", behind.state)
    publish(office, 2)
    ready.wait_for("complete", version=2)
    kestrel("pause", "--config", "/dev/null", "--state", ready.state)
    page_says(office, lambda view: sum(peer["paused"] for peer in view["peers"]) == 2 and view["states"]["paused"] == 1)
    open_page(browser, office, "?search=office")
    click(browser, "#states button[value=paused]")
    wait_until(lambda: "behind" in browser.texts("#peers td:first-child"))
    assert browser.texts("#peers td:first-child") == ["behind"]
    shows(browser, "#states button", "4 verified", "1 paused")
    click(browser, "#states button[value=verified]")
    lists(browser, "office", "ready", "ready", "unverified")
    click(browser, "#every-state")
    lists(browser, "behind", "office", "ready", "ready", "unverified")
    assert browser.errors() == []


@pytest.mark.parametrize(("table", "firsts"), [("peers", ["'mar-1", "office"]), ("sites", ["'may 2", "no label"])])
def test_a_copied_name_does_not_become_a_date(fleet, office, browser, table, firsts):
    join(fleet, office, "mar-1", "--site", "may 2").wait_for("complete")
    open_page(browser, office)
    lists(browser, "mar-1", "office")
    script = """getSelection().selectAllChildren(byId(arguments[0]));
        const clipboardData = new DataTransfer();
        dispatchEvent(new ClipboardEvent('copy', {clipboardData}));
        return clipboardData.getData('text/plain')"""
    assert sorted(line.split("\t")[0] for line in browser.run(script, table).splitlines()) == firsts


def test_an_address_that_goes_by_a_roster_gives_no_verdict_without_it(office, browser, tmp_path):
    open_page(browser, office)
    load_roster(browser, tmp_path / "convoy.txt", "office\nlost\n")
    browser.type("#expect", "1" + ENTER)
    wait_until(lambda: "expect=1" in browser.run("return location.href"))
    shows(browser, "#verdict", "NO-GO")
    address = browser.run("return location.href")
    browser.call("/window", {"handle": browser.call("/window/new", {"type": "tab"})["handle"]})
    browser.open(address)
    wait_until(lambda: browser.texts("#verdict")[0] not in ("COUNTING", "UNKNOWN"))
    assert browser.texts("#verdict") == ["ROSTER NEEDED"] and "convoy.txt" in banner(browser)
    click(browser, "#unfinished")
    redraw(browser)
    assert browser.texts("#verdict") == ["ROSTER NEEDED"]
    load_roster(browser, tmp_path / "convoy.txt", "office\nlost\n")
    shows(browser, "#verdict", "NO-GO")
    click(browser, "#drop-roster")
    shows(browser, "#verdict", "GO")
    assert browser.errors() == []


def test_a_go_by_a_roster_is_not_said_to_cover_all_sites(fleet, office, browser, tmp_path):
    join(fleet, office, "n1", "--site", "north").wait_for("complete")
    join(fleet, office, "s1", "--site", "south", "--on-complete", "false").wait_for("hook")
    open_page(browser, office)
    load_roster(browser, tmp_path / "north.txt", "n1\n")
    shows(browser, "#verdict", "GO")
    assert browser.texts("#covers div") == ["only the machines named by the roster north.txt"]


def test_a_sites_row_counts_the_rosters_machines_that_were_never_heard(fleet, office, browser, tmp_path):
    for name in ("n1", "n2"):
        join(fleet, office, name, "--site", "north")
    page_says(office, lambda view: view["verified"] == 3)
    open_page(browser, office)
    load_roster(browser, tmp_path / "all.csv", "name,site\nn1,north\nn2,north\nn3,North\nw1,west\n")
    lists(browser, "n1", "n2", "n3", "w1")
    rows = dict(zip(browser.texts("#sites button"), browser.texts("#sites td:nth-child(3)"), strict=True))
    assert rows == {"north": "2 of 3", "west": "0 of 1"}
    assert sorted(browser.texts("#sites .meter")) == ["0.0%", "66.6%"]


def test_a_laptop_that_does_not_answer_is_its_sites_reason(fleet, office, browser, tmp_path):
    office.publish(write_random(tmp_path / "v2", 20_000_000, seed=2))
    dead = join(fleet, office, "dead", "--site", "north", "--down", "600kbit")
    join(fleet, office, "slow", "--site", "north", "--down", "200kbit")
    page_says(office, lambda view: [bool(peer["cause"]) for peer in view["peers"] if peer["site"]] == [True, True])
    open_page(browser, office)
    dead.kill()
    script = """const row = [...byId('peers').rows].find((it) => it.cells[0].textContent === 'dead');
        return /not answering|silent/.test(row?.textContent) && document.querySelector('#sites .cause').textContent"""
    assert wait_until(lambda: browser.run(script)).startswith("dead: it does not answer")
