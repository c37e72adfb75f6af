"""The page says nothing good of a row that it is not true of, and its numbers are those of its lists."""

import pytest
from harness import kestrel, wait_until
from operating import enrol, publish, run_on
from test_page_lists import shows
from test_page_use import browser, click, lists, office, open_page  # noqa: F401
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
    assert browser.texts("#verdict") == ["UNCONFIRMED"]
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
