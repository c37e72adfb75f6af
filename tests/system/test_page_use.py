"""Working with the fleet's page in a real browser: filters, handing a list over, a phone, the keyboard and Back."""

import csv

import pytest
from browser import ENTER, Browser
from harness import kestrel, wait_until, write_random
from watching import OPENER, by_name, join, page_says

NAMES = "#peers td:first-child"
LONG_NAME = "triage-laptop-of-the-second-mobile-clinic-north-district"


@pytest.fixture
def office(fleet, tmp_path):
    return fleet.source(write_random(tmp_path / "v1", 1000), "--name", "office", "--http", "0")


@pytest.fixture
def browser(tmp_path):
    with Browser(tmp_path / "browser") as made:
        yield made


def open_page(browser, office, query=""):
    browser.open(office.wait_for("http")["url"] + query)
    wait_until(lambda: browser.texts("#verdict")[0] not in ("COUNTING", "UNKNOWN"))


def lists(browser, *names):
    wait_until(lambda: sorted(browser.texts(NAMES)) == sorted(names), f"the page to list {names}")


def redraw(browser):
    browser.run("const usual = draw; window.redrawn = false; draw = (fleet) => { usual(fleet); redrawn = true; }")
    wait_until(lambda: browser.run("return redrawn"), "a redraw")


def click(browser, selector):
    browser.run("document.querySelector(arguments[0]).click()", selector)


def test_the_unfinished_machines_of_a_site_can_be_handed_over(fleet, office, browser, tmp_path):
    office.publish(write_random(tmp_path / "aid", 1000, seed=2), "aid")
    for name, site in (("007", "camp"), ("elsewhere", "depot")):
        join(fleet, office, name, "--site", site, "--on-complete", 'test "$KESTREL_NAME" = maps')
    packed = join(fleet, office, "packed", "--site", "camp")
    page_says(
        office, lambda view: len(view["versions"]) == 2 and view["verified"] == view["states"]["hook_failed"] == 2
    )
    packed.stop()
    open_page(browser, office, "?site=camp&utm_source=mail&site=depot")
    lists(browser, "007", "packed")
    wait_until(lambda: "Ignored in the address: utm_source, site=depot" in browser.texts("#summary")[0])

    click(browser, "#unfinished")
    lists(browser, "007")
    wait_until(lambda: browser.texts("#peers .cause") == ["aid: its --on-complete command failed. Read its log"])
    with OPENER.open(browser.run("return document.getElementById('download').href")) as download:
        rows = list(csv.DictReader(download.read().decode("utf-8-sig").splitlines()))
    assert [row["name"] for row in rows] == ["'007"]

    browser.run("getSelection().selectAllChildren(document.querySelector(arguments[0]))", NAMES)
    redraw(browser)
    assert browser.run("return getSelection().toString().trim()") == "007"

    click(browser, "#unfinished")
    wait_until(lambda: "1 silent since finishing" in browser.texts("#states button"))
    browser.type("#search", "silent")
    lists(browser, "packed")
    assert browser.errors() == []


def test_a_click_the_focus_and_the_last_filter_are_kept(fleet, office, browser):
    join(fleet, office, "laptop", "--site", "camp").wait_for("complete")
    open_page(browser, office)
    lists(browser, "laptop", "office")
    # No answer may move the button between aiming and pressing.
    browser.run("window.drawn = draw; draw = () => {}")
    browser.press("#sites button[value=camp]")
    browser.run("draw = drawn; pressedUntil &&= Infinity")  # however long this test holds the button
    redraw(browser)
    browser.release()
    lists(browser, "laptop")

    browser.type("#every-site", ENTER)
    lists(browser, "laptop", "office")
    assert browser.run("return document.activeElement.id") == "unfinished"
    browser.call("/back", {})
    lists(browser, "laptop")

    browser.type("#expect", "1")
    browser.call("/refresh", {})
    lists(browser, "laptop")
    assert browser.run("return [location.search, document.getElementById('expect').value]") == ["?site=camp", ""]


def test_on_a_phone_a_name_stands_beside_its_state_and_a_tap_leads_to_the_list(fleet, office, browser):
    join(fleet, office, LONG_NAME).wait_for("complete")
    browser.resize(390, 700)
    open_page(browser, office)
    wait_until(lambda: browser.texts("#states button") == ["2 verified"])
    script = """document.querySelector('#states button').click();
        return [...document.querySelectorAll('#peers tr')].map((row) =>
            [row.cells[0], row.querySelector('.tag')].map((part) => part.getBoundingClientRect().toJSON()))"""
    rows = browser.run(script)
    assert len(rows) == 2
    assert 0 <= rows[0][0]["top"] < 700
    for name, state in rows:
        assert name["right"] <= state["left"] < state["right"] <= 390
        assert state["top"] < name["bottom"]
    assert browser.run("return document.documentElement.scrollWidth") <= 390


def test_the_withdrawal_of_the_only_bundle_is_confirmed(fleet, office, browser):
    join(fleet, office, "laptop").wait_for("complete")
    kestrel("withdraw", "maps", "--key", fleet.key, *office.places[:6])
    view = page_says(office, lambda view: view["withdrawn"] and view["known"] == 2 and view["verdict"] == "no_go")
    assert (by_name(view)["laptop"]["state"], view["stalled"], view["lacking"]) == ("removed", 0, 0)
    open_page(browser, office)
    wait_until(lambda: browser.texts("#verdict, #progress") == ["WITHDRAWN", "100%"])
    script = "draw(arguments[0]); return document.getElementById('shut-out').textContent"
    assert browser.run(script, {**view, "revoked": [{"name": "<b>", "id": "0123456789"}]}) == "Revoked: <b> (012345)"
    assert "gone from 2 of 2 machines" in view["summary"]


def load_roster(browser, path, text, encoding="utf-8"):
    path.write_text(text, encoding)
    browser.type("#roster", str(path))


def says(browser, selector, text):
    wait_until(lambda: text in browser.texts(selector)[0], f"{selector} to say {text}")


def test_a_roster_names_the_missing_laptops_and_outlasts_a_reload(fleet, office, browser, tmp_path):
    roster, spares = tmp_path / "convoy.csv", "".join(f"spare-{number},camp\n" for number in range(5000))
    browser.resize(360, 700)
    open_page(browser, office)
    load_roster(browser, roster, "name,site\nOffice,\n<b>é,camp\n", "utf-16")
    lists(browser, "office", "<b>é")
    assert browser.texts("#verdict, #peers .tag") == ["NO-GO", "missing", "verified"]
    says(browser, "#summary", "1 of 2 machines on the roster hold a verified copy of maps v1. Missing: <b>é.")
    boxes = "[...document.querySelectorAll('html, .scroll')]"
    assert browser.run(f"return {boxes}.every((box) => box.scrollWidth <= box.clientWidth)")

    browser.devtools("Browser.setDownloadBehavior", behavior="allow", downloadPath=str(tmp_path))
    click(browser, "#download")
    wait_until((tmp_path / "fleet.csv").exists, "the download")
    wait_until(lambda: "<b>é,camp,missing" in (tmp_path / "fleet.csv").read_text().replace('"', ""), "its rows")

    join(fleet, office, "<b>é", "--site", "camp")
    open_page(browser, office)
    wait_until(lambda: browser.texts("#verdict") == ["GO"])
    says(browser, "#covers", "by the roster convoy.csv")
    load_roster(browser, roster, "name,site\noffice,\n" + spares)
    says(browser, "#shown", "1 to 100 of 5,001")
    browser.type("#search", "spare-4999")
    lists(browser, "spare-4999")
    for text, refusal in [("", "The roster "), (spares * 20, "up to 1 MiB")]:
        load_roster(browser, roster, text)
        wait_until(lambda: browser.texts("#verdict") == ["UNKNOWN"])
        says(browser, "#summary", refusal)
    click(browser, "#drop-roster")
    wait_until(lambda: browser.texts("#verdict") == ["UNCONFIRMED"])


def test_the_controls_choose_a_bundle_and_live_machines(fleet, office, browser, tmp_path):
    office.publish(write_random(tmp_path / "aid", 1000, seed=2), "aid")
    packed = join(fleet, office, "packed", "--on-complete", 'test "$KESTREL_NAME" = maps')
    for name in ["aid", "maps"]:
        packed.wait_for("hook", name=name)
    packed.stop()
    open_page(browser, office, "?expect=2")
    wait_until(lambda: browser.texts("#verdict, #bundle option") == ["all", "aid", "maps", "NO-GO"])
    browser.type("#bundle", "maps")
    wait_until(lambda: browser.texts("#verdict") == ["GO"])
    click(browser, "#live")
    wait_until(lambda: browser.texts("#verdict") == ["NO-GO"])
    assert browser.texts("#covers div") == ["all sites", "only the bundle maps", "live machines only"]


def test_a_refused_download_is_explained(fleet, browser):
    alone = fleet.machine().start("--http", "0", peers=["127.0.0.1:9"])
    browser.open(alone.wait_for("http")["url"] + "?expect=many")
    click(browser, "#download")
    says(browser, "#refusal", "'expect' takes a whole number")
    alone.stop()
    click(browser, "#download")
    says(browser, "#refusal", "is not answering")
