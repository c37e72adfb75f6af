"""The page's verdict is for the question that it shows, and its lists leave no machine out."""

import csv
import json
import urllib.error

import pytest
from browser import ENTER
from harness import kestrel, wait_until
from operating import enrol, publish, run_on
from test_page_use import NAMES, browser, click, lists, office, open_page  # noqa: F401
from watching import get, join, page_says

# ruff: noqa: F811


def shows(browser, selector, *texts):
    wait_until(lambda: browser.texts(selector) == list(texts), f"{selector} to show {texts}")


def rows_of(office, query):
    text = get(office, f"fleet.csv?{query}").removeprefix("\ufeff")
    return [(row["name"], row["state"]) for row in csv.DictReader(text.splitlines())]


def test_there_is_no_csv_until_the_count_is_whole(fleet, office):
    join(fleet, office, "laptop", "--on-complete", "false").wait_for("hook")
    with pytest.raises(urllib.error.HTTPError, match="503"):
        get(office, "fleet.csv?unfinished=1")  # which begins the count
    page_says(office, lambda view: view["verdict"] == "no_go" and view["states"]["hook_failed"])
    assert [name for name, _ in rows_of(office, "unfinished=1")] == ["laptop"]
    office.stop()
    assert not run_on(office, "fleet", "--csv", "--peer", office.address, "--timeout", "1s", code=1).stdout


def test_each_site_has_an_expected_number_of_its_own(fleet, office, browser):
    join(fleet, office, "laptop", "--site", "camp").wait_for("complete")
    open_page(browser, office, "?expect=3")
    click(browser, "#sites button[value=camp]")
    shows(browser, "#verdict", "UNCONFIRMED")
    browser.type("#expect", "1" + ENTER)
    shows(browser, "#verdict", "GO")
    assert browser.run("byId('every-site').click(); return byId('verdict').textContent") == "COUNTING"
    shows(browser, "#verdict", "NO-GO")
    assert browser.run("return location.search") == "?expect=3"


def test_a_list_that_shrinks_goes_back_to_its_last_page(fleet, office, browser):
    """The page is made to see each machine a hundred times."""
    laptops = [join(fleet, office, name, "--on-complete", "false") for name in ("a", "b")]
    open_page(browser, office, "?unfinished=1")
    browser.run("""const usual = fetch;
        fetch = async (address) => {
          const skip = Number(address.match(/skip=(\\d+)/)[1]);
          const fleet = await (await usual(address.replace(/limit=.*/, `limit=1&skip=${skip / 100}`))).json();
          return Response.json({...fleet, matching: fleet.matching * 100});
        }""")
    shows(browser, "#shown", "1 to 1 of 200")
    click(browser, "#next")
    shows(browser, "#shown", "101 to 101 of 200")
    laptops[1].stop()
    laptops[1].start("--name", "b", peers=[office])
    shows(browser, "#shown", "1 to 1 of 100")
    lists(browser, "a")


def test_a_laptop_that_waits_is_not_ready_and_a_revoked_one_keeps_to_its_site(fleet, office, browser):
    late = enrol(fleet, "late")
    lost = join(fleet, office, "lost", "--site", "depot")
    lost.wait_for("complete")
    lost.stop()
    run_on(office, "revoke", "lost")
    late.start("--site", "camp", peers=[office])
    page_says(office, lambda view: view["waiting"] and view["revoked"] and view["verdict"] != "counting")
    assert rows_of(office, "unfinished=1") == [("late", "waiting")]
    assert "Never heard from" not in json.loads(get(office, "fleet.json?expect=3"))["summary"]
    open_page(browser, office, "?unfinished=1&site=camp")
    lists(browser, "late")
    assert "lost" not in browser.texts("#shut-out")[0]
    assert browser.errors() == []


def test_copied_rows_take_a_line_each_and_hold_no_formula(fleet, office, browser):
    join(fleet, office, "=1+1").wait_for("complete")
    open_page(browser, office)
    lists(browser, "=1+1", "office")
    copied = browser.run("""getSelection().selectAllChildren(byId('peers'));
        const clipboardData = new DataTransfer();
        dispatchEvent(new ClipboardEvent('copy', {clipboardData}));
        return clipboardData.getData('text/plain') || getSelection().toString()""")
    assert sorted(line.split("\t")[0] for line in copied.splitlines()) == ["'=1+1", "office"]


def test_a_row_stays_true_while_its_name_is_selected(fleet, office, browser):
    laptop = join(fleet, office, "laptop")
    laptop.wait_for("complete")
    open_page(browser, office, "?search=laptop")
    shows(browser, "#peers .tag", "verified")
    browser.run("getSelection().selectAllChildren(document.querySelector(arguments[0]))", NAMES)
    kestrel("pause", "--config", "/dev/null", "--state", laptop.state)
    publish(office, 2)
    shows(browser, "#peers .tag", "paused")
    assert browser.run("return getSelection().toString().trim()") == "laptop"


def test_versions_are_told_apart_during_a_trial_and_after_it(fleet, office, browser):
    tester = join(fleet, office, "tester")
    publish(office, 2, "--to", "tester")
    tester.wait_for("complete", version=2)
    open_page(browser, office)
    shows(browser, "#versions .tag", "trial", "for the rest")
    tester.stop()
    run_on(office, "promote", "maps")
    shows(browser, "#versions tr:nth-child(-n+2) td:nth-child(2)", "2 newest", "2 ended trial")


def test_a_copy_that_is_being_checked_is_not_shown_as_whole(office, browser):
    open_page(browser, office)
    view = page_says(office, lambda view: view["peers"])
    view["peers"][0]["state"] = "checking"
    assert "100%" not in browser.run("draw(arguments[0]); return byId('peers').textContent", view)


def test_the_metrics_call_a_withdrawn_bundle_removed(office):
    run_on(office, "withdraw", "maps")
    wait_until(lambda: 'kestrel_bundle_state{bundle="maps",state="removed"} 1' in get(office, "metrics"))
    assert "kestrel_bundle_complete{" not in get(office, "metrics")
