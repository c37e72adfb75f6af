"""A go rests on what the fleet says now, and not on what it said before a fade, a pause or a restart."""

import json
import signal
from contextlib import contextmanager

import pytest
from browser import Browser
from harness import wait_until, write_random
from test_go import office, page_once, state_of  # noqa: F401
from watching import ask_json, by_name, get, join, own_cache  # noqa: F401

# ruff: noqa: F811

PAGE = ["--name", "office", "--http", "0"]


def is_go(view):
    return view["verdict"] == "go"


def counted(view):
    return view["verdict"] != "counting"


def page(machine, expect):
    return json.loads(get(machine, f"fleet.json?expect={expect}"))


@contextmanager
def modified(machine):
    (machine.out / "maps").chmod(0o644)
    with (machine.out / "maps").open("r+b", buffering=0) as writer:
        writer.write(b"edit")
        yield


@contextmanager
def paused(machine):
    machine.process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        machine.process.send_signal(signal.SIGCONT)


def test_no_go_from_the_saved_roster_while_a_far_laptop_with_a_modified_copy_fades(fleet, office):
    laptop = join(fleet, office, "laptop", "--link-rtt", "1200")
    ask_json(fleet, office, "--expect", "2", "--wait")
    with modified(laptop):
        page_once(office, 2, lambda view: state_of("laptop")(view) == "modified")
        with paused(laptop):
            assert by_name(ask_json(fleet, office, "--expect", "2", code=1))["laptop"]["state"] != "verified"


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
def test_a_restart_of_the_pages_peer_does_not_bring_back_a_lost_copy(fleet, office, how):
    laptop = join(fleet, office, "laptop")
    page_once(office, 2, is_go)
    with modified(laptop):
        page_once(office, 2, lambda view: state_of("laptop")(view) == "modified")
        laptop.kill()
    office.stop(how)
    join(fleet, office.start(*PAGE), "other").wait_for("complete")
    view = page_once(office, 3, lambda view: state_of("other")(view) == "verified")
    assert (view["verdict"], view["verified"]) == ("no_go", 2)


def test_the_page_counts_laptops_that_finished_unwatched_once_all_are_off_and_after_a_restart(fleet, office):
    for name in ("one", "two"):
        assert join(fleet, office, name, "--exit-when-complete").wait_for_exit() == 0
    assert office.stop() == 0
    view = page_once(office.start(*PAGE), 3, counted)
    assert (view["verdict"], view["reached"]) == ("go", False)


def test_the_page_has_a_version_as_soon_as_publish_returns(fleet, office, tmp_path):
    join(fleet, office, "laptop").wait_for("complete")
    page_once(office, 2, is_go)
    for version in range(2, 12):
        page(office, 2)
        if office.publish(write_random(tmp_path / f"v{version}", 1000, seed=version))["serving"]:
            assert page(office, 2)["versions"][0]["version"] == version


def test_a_peer_that_resumes_gives_no_go_for_the_version_before_its_pause(fleet, office, tmp_path):
    watcher = join(fleet, office, "watcher", "--http", "0", "--link-rtt", "600", "--down", "200kbit")
    for machine in (office, watcher):
        page_once(machine, 2, is_go)
    with paused(watcher):
        # The office gives up its way to the watcher, so no news waits in the socket.
        page_once(office, 2, lambda view: view["off"] == 1)
        office.publish(write_random(tmp_path / "large", 20_000_000))
    assert page_once(watcher, 2, counted)["verdict"] == "no_go"


def test_a_go_expires_while_the_operator_uses_the_page(fleet, office, tmp_path):
    join(fleet, office, "laptop")
    with Browser(tmp_path / "browser") as browser:
        browser.open(office.wait_for("http")["url"] + "?expect=2&site=")
        wait_until(lambda: browser.texts("#verdict") == ["GO"])
        with paused(office):
            browser.run("window.clicks = setInterval(() => document.querySelector('#sites button').click(), 3000)")
            wait_until(lambda: browser.texts("#verdict") == ["UNKNOWN"], "the go to expire")
            browser.run("clearInterval(clicks)")
        wait_until(lambda: browser.texts("#verdict") == ["GO"])


def test_the_page_in_a_browser_shows_no_go_when_its_peer_resumes_behind_the_fleet(fleet, office, tmp_path):
    watcher = join(fleet, office, "watcher", "--http", "0", "--link-rtt", "600", "--down", "200kbit")
    with Browser(tmp_path / "browser") as browser:
        browser.open(watcher.wait_for("http")["url"] + "?expect=2")
        wait_until(lambda: browser.texts("#verdict") == ["GO"])
        with paused(watcher):
            wait_until(lambda: browser.texts("#verdict") == ["UNKNOWN"])
            office.publish(write_random(tmp_path / "large", 20_000_000))
            browser.run(
                "window.shown = []; const verdict = document.getElementById('verdict');"
                "new MutationObserver(() => shown.push(verdict.textContent)).observe(verdict, {childList: true});"
                "refresh()"
            )
        wait_until(lambda: browser.texts("#verdict") == ["NO-GO"])
        assert "GO" not in browser.run("return shown")
