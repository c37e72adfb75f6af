"""What the fleet's page shows in a real browser, beyond its verdict."""

import pytest
from browser import Browser
from harness import wait_until, write_random
from test_go import office, page_once, state_of  # noqa: F401
from watching import ask, ask_json, by_name, get, join, own_cache  # noqa: F401

# ruff: noqa: F811


@pytest.fixture
def open_page(office, tmp_path):
    with Browser(tmp_path / "browser") as browser:

        def counted(query=""):
            browser.open(office.wait_for("http")["url"] + query)
            wait_until(lambda: browser.texts("#verdict")[0] not in ("COUNTING", "UNKNOWN"))
            return browser

        yield counted


def test_a_go_names_what_it_leaves_out(open_page):
    [summary] = open_page("?expect=1&bundle=maps&version=1&forget=7200").texts("#summary")
    assert all(words in summary for words in ("Only the bundle maps", "below 1", "over 2 h"))


def test_the_verdict_is_for_the_number_in_the_field(open_page):
    browser = open_page("?expect=2&expect=1")
    assert browser.run("return document.getElementById('expect').value") == "2"
    assert browser.texts("#verdict") == ["NO-GO"]


def test_a_laptop_that_was_never_heard_from_is_not_delivered(open_page):
    assert open_page("?expect=2").texts("#progress, #left") == ["50.0%", "stalled"]


def test_a_refresh_keeps_the_focus(open_page):
    browser = open_page()
    browser.run("window.before = document.querySelector('#sites button'); before.focus()")
    wait_until(lambda: browser.run("return !before.isConnected"))
    assert browser.run("return document.activeElement.matches('#sites button')")


def test_a_long_name_is_shown_to_its_end_and_its_site_is_found_in_any_case(fleet, office, open_page):
    join(fleet, office, "W" * 64, "--site", "camp").wait_for("complete")
    browser = open_page("?site=Camp")
    wait_until(lambda: browser.texts("#peers td:first-child bdi") == ["W" * 64])
    assert browser.run("const cell = document.querySelector('#peers td'); return cell.scrollWidth <= cell.clientWidth")


def test_the_json_is_ascii(fleet, office):
    join(fleet, office, "h\u00f4pital").wait_for("complete")
    for text in (ask(fleet, office, "--json", "--expect", "2", "--wait").stdout, get(office, "fleet.json")):
        assert text.isascii()


def test_a_repair_that_is_under_way_is_not_called_modified(fleet, tmp_path):
    source = fleet.source(write_random(tmp_path / "large", 3_000_000), "--http", "0")
    laptop = join(fleet, source, "laptop", "--exit-when-complete")
    assert laptop.wait_for_exit() == 0
    laptop.start("--name", "laptop", "--down", "200kbit", peers=[source]).wait_for("complete")
    (laptop.out / "maps").chmod(0o644)
    with (laptop.out / "maps").open("r+b", buffering=0) as writer:
        writer.write(bytes(3_000_000))
        page_once(source, 2, lambda view: state_of("laptop")(view) == "modified")
    page_once(source, 2, lambda view: state_of("laptop")(view) in ("receiving", "slow_link"))


def test_the_installed_version_is_listed_after_a_restart_in_mid_update(fleet, office, tmp_path):
    laptop = join(fleet, office, "laptop", "--exit-when-complete")
    assert laptop.wait_for_exit() == 0
    office.publish(write_random(tmp_path / "large", 20_000_000))
    options = ["--name", "laptop", "--down", "200kbit"]
    laptop.start(*options, peers=[office]).wait_for("progress", version=2)
    laptop.stop()
    laptop.start(*options)
    wait_until(
        lambda: [row["version"] for row in by_name(ask_json(fleet, laptop, code=1))["laptop"]["bundles"]] == [2, 1]
    )


def test_a_publisher_whose_files_were_edited_is_a_straggler_until_they_are_put_back(office, tmp_path):
    write_random(tmp_path / "v1", 1000, seed=2)
    assert page_once(office, 1, lambda view: state_of("office")(view) == "modified")["stragglers"] == 1
    write_random(tmp_path / "v1", 1000)
    page_once(office, 1, lambda view: view["verdict"] == "go")
