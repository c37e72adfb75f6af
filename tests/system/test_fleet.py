"""The go/no-go view: `kestrel fleet`, and the page and metrics of `run --http`."""

import json
import re
import shutil
import urllib.error
import urllib.parse

import pytest
from browser import ENTER, Browser
from harness import KESTREL, PATIENCE_S, events_in, kestrel, wait_until, write_random, write_tree
from watching import OPENER, ask, ask_json, by_name, get, join, own_cache, page_says  # noqa: F401

NASTY = '<img src=x onerror="a=1">\x1b[2J\\'


@pytest.fixture
def bundle(tmp_path):
    return write_tree(tmp_path / "bundle")


def test_wait_ends_once_the_expected_peers_hold_the_bundle(fleet, bundle):
    source = fleet.source(bundle, "--name", "hq")
    peers = [join(fleet, source, f"laptop{i}", "--site", "camp", "--link-loss", "30") for i in range(3)]
    view = ask_json(fleet, source, "--wait", "--expect", "4")

    assert (view["verdict"], view["known"], view["verified"]) == ("go", 4, 4)
    assert sorted(by_name(view)) == ["hq", "laptop0", "laptop1", "laptop2"]
    assert {site["name"]: site["verified"] for site in view["sites"]} == {"": 1, "camp": 3}
    assert all(peer.wait_for("complete") for peer in peers)
    assert not (fleet.folder / "none").exists()
    assert "NO-GO: 4 of 5 expected" in ask(fleet, source, "--expect", "5", code=1).stdout


def test_beside_a_peer_it_needs_no_contact_and_prints_any_name_safely(fleet, bundle):
    source = fleet.source(bundle, "--name", NASTY)
    table = kestrel("fleet", "--config", "/dev/null", "--fleet", fleet.file, "--state", source.state, code=1).stdout
    assert table.startswith("UNCONFIRMED: 1 of 1 known")
    assert "<img src=x" in table
    assert "\x1b" not in table


def test_stragglers_come_first_and_one_that_died_unwatched_is_listed(fleet, tmp_path):
    source = fleet.source(write_random(tmp_path / "large", 20_000_000), "--name", "hq")
    slow, doomed = (join(fleet, source, name, "--down", "200kbit") for name in ("slow", "doomed"))
    for peer in (slow, doomed):
        peer.wait_for("progress", lambda event: event["packets_received"] > 50)
    doomed.kill()

    def once_silent():
        view = ask_json(fleet, source, code=1)
        assert sorted(by_name(view)) == ["doomed", "hq", "slow"]
        return view["peers"][0]["state"] == "silent" and view

    view = wait_until(once_silent)
    assert [peer["name"] for peer in view["peers"]] == ["doomed", "slow", "hq"]
    assert view["peers"][1]["seconds_left"] > 0
    assert (view["verdict"], view["verified"]) == ("no_go", 1)


def test_a_peer_that_finished_and_left_counts_until_there_is_a_newer_version(fleet, bundle):
    source = fleet.source(bundle, "--name", "hq")
    assert join(fleet, source, "left", "--exit-when-complete").wait_for_exit() == 0
    assert ask_json(fleet, source, "--expect", "2")["verdict"] == "go"

    source.publish(write_tree(bundle.with_name("second"), seed=2))
    source.wait_for("complete", version=2)
    view = ask_json(fleet, source, "--expect", "2", code=1)
    assert [(each["version"], each["verified"]) for each in view["versions"]] == [(2, 1), (1, 1)]


def test_a_version_that_was_published_here_counts_before_any_peer_has_it(fleet, bundle):
    source = fleet.source(bundle)
    laptop = join(fleet, source, "laptop")
    laptop.wait_for("complete")
    source.stop()
    source.publish(write_tree(bundle.with_name("second"), seed=2))
    places = ["--config", "/dev/null", "--fleet", fleet.file, "--state", source.state]
    table = kestrel("fleet", *places, "--peer", laptop.address, "--expect", "1", code=1).stdout
    assert table.startswith("NO-GO: 0 of 1")
    assert "is the publisher's peer running?" in table


def test_a_version_that_is_published_here_during_the_wait_counts_too(fleet, bundle):
    source = fleet.source(bundle)
    laptop = join(fleet, source, "laptop")
    laptop.wait_for("complete")
    source.stop()
    places = ["--config", "/dev/null", "--fleet", fleet.file, "--state", source.state]
    watcher = fleet.machine()
    watcher.launch([KESTREL, "fleet", *places, "--peer", laptop.address, "--expect", "3", "--wait", "--json"])
    watcher.wait_for("fleet", verdict="no_go")

    source.publish(write_tree(bundle.with_name("second"), seed=2))
    join(fleet, laptop, "third").wait_for("complete", version=1)
    watcher.wait_for("fleet", lambda view: view["versions"][0]["version"] == 2, verdict="no_go")
    source.start(peers=[laptop])
    assert watcher.wait_for_exit() == 0
    assert watcher.events()[-1]["versions"][0]["verified"] == 3


def test_bundles_that_no_status_has_room_for_are_judged_too(fleet, tmp_path):
    names = [f"{i:02}".ljust(64, "x") for i in range(14)]
    source, small = fleet.machine(), write_random(tmp_path / "small", 100)
    for name in names:
        source.publish(small, name)
    laptop = join(fleet, source.start("--name", "hq"), "laptop", "--down", "200kbit")
    for name in names:
        laptop.wait_for("complete", name=name)
    view = ask_json(fleet, source, "--expect", "2")
    assert by_name(view)["laptop"]["unlisted_bundles"] > 0
    assert [(each["name"], each["verified"]) for each in view["versions"]] == [(name, 2) for name in names]

    source.publish(write_random(tmp_path / "large", 20_000_000), names[-1])
    laptop.wait_for("progress", name=names[-1], version=2)
    assert ask_json(fleet, source, "--expect", "2", code=1)["verdict"] == "no_go"
    assert ask_json(fleet, source, "--expect", "2", "--bundle", names[-2])["verdict"] == "go"


def test_a_laptop_keeps_its_row_at_a_new_address_and_after_a_restart(fleet, tmp_path, lab):
    office, away = lab.namespace(), lab.namespace()
    office.add_switch("lan", "10.9.0.1/24")
    away.plug(office, "lan", "10.9.0.2/24")
    source, laptop = fleet.machine(), fleet.machine()
    office.start(source, "--no-lan", "--name", "hq")
    away.start(laptop, "--no-lan", "--name", "laptop", peers=["10.9.0.1"])

    def rows_once_all_hold(version):
        source.publish(write_random(tmp_path / f"v{version}", 100_000, seed=version))
        places = ["--config", "/dev/null", "--fleet", fleet.file, "--state", source.state]
        goal = ["--expect", "2", "--wait", "--timeout", str(PATIENCE_S), "--json"]
        view = events_in(office.run(KESTREL, "fleet", *places, *goal))[-1]
        return sorted((peer["name"], peer["id"]) for peer in view["peers"])

    rows = rows_once_all_hold(1)
    assert [name for name, _ in rows] == ["hq", "laptop"]
    away.ip("address del 10.9.0.2/24 dev eth0", "address add 10.9.0.3/24 dev eth0")
    assert rows_once_all_hold(2) == rows
    laptop.kill()
    away.ip("address del 10.9.0.3/24 dev eth0", "address add 10.9.0.4/24 dev eth0")
    away.start(laptop, "--no-lan", "--name", "laptop", peers=["10.9.0.1"])
    assert rows_once_all_hold(3) == rows


def test_a_peer_that_is_updating_shows_both_versions(fleet, tmp_path):
    source = fleet.source(write_random(tmp_path / "small", 1000))
    peer = join(fleet, source, "laptop", "--down", "200kbit")
    peer.wait_for("complete")
    source.publish(write_random(tmp_path / "large", 20_000_000))
    peer.wait_for("progress", version=2)
    held = by_name(ask_json(fleet, source, code=1))["laptop"]["bundles"]
    assert [(each["version"], each["verified"]) for each in held] == [(2, False), (1, True)]


def test_the_wrong_fleet_file_gets_a_reason_and_no_go(make_fleet, bundle):
    source = make_fleet().source(bundle)
    done = ask(make_fleet(), source, "--wait", "--expect", "1", "--timeout", "2s", code=1)
    assert "fleet.toml" in done.stderr
    assert done.stdout.startswith("COUNTING")


def test_with_nobody_to_ask_it_says_so(fleet):
    done = kestrel("fleet", "--config", "/dev/null", "--fleet", fleet.file, "--state", fleet.folder / "none", code=2)
    assert "--peer" in done.stderr


def test_a_peer_that_listens_is_found_however_slow_its_disk(fleet, barrier, bundle):
    source = fleet.machine()
    source.publish(bundle)
    with barrier.before("rename", source.state / "address.new") as stop:
        source.launch(source.command(), env=barrier.env())
        stop.wait()
        assert not source.events("listening")
    source.wait_for("listening")
    kestrel("fleet", *source.places[:6], "--expect", "1", "--wait")


def test_the_page_remembers_a_dead_peer_across_a_restart(fleet, bundle):
    source = fleet.source(bundle, "--name", "hq", "--http", "0")
    moved, dead = (join(fleet, source, name) for name in ("moved", "dead"))
    before = page_says(source, lambda view: view["verdict"] == "unconfirmed" and view["known"] == 3)
    for machine in (source, moved, dead):
        machine.kill()

    source.start("--name", "hq", "--http", "0")
    moved.start("--name", "moved", peers=[source])
    after = page_says(source, lambda view: view["verdict"] != "counting")
    assert sorted(peer["id"] for peer in after["peers"]) == sorted(peer["id"] for peer in before["peers"])


def test_the_server_is_on_loopback_and_refuses_foreign_names(fleet, bundle):
    source = fleet.source(bundle, "--http", "0")
    url = source.wait_for("http")["url"]
    assert url.startswith("http://127.0.0.1:")
    assert not re.search(r"(src|href)=\"(\w+:)?//", get(source, "", Host="localhost"))
    for path, headers, status in [
        ("fleet.json", {"Host": "rebound.example"}, 403),
        ("../etc/passwd", {}, 404),
        ("fleet.json?expect=2&version", {}, 400),
        ("metrics/fleet?site=north&site=south", {}, 400),
    ]:
        with pytest.raises(urllib.error.HTTPError) as refusal:
            get(source, path, **headers)
        assert refusal.value.code == status

    second = fleet.machine()
    second.launch(second.command("--http", url.split("/")[2]))
    assert second.wait_for_exit() == 2
    assert "in use" in second.log()
    assert source.stop() == 0


def test_metrics_follow_the_transfer(fleet, bundle):
    source = fleet.source(bundle)
    peer = join(fleet, source, "laptop", "--http", "0", "--site", 'a"b')
    page_says(peer, lambda view: view["verdict"] == "unconfirmed")
    lines = (get(peer, "metrics") + get(peer, "metrics/fleet?expect=2")).splitlines()
    samples = dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))

    assert all(re.fullmatch(r'kestrel_\w+(\{(\w+="([^"\\]|\\[\\"n])*",?)+\})?', name) for name in samples)
    assert samples['kestrel_bundle_complete{bundle="maps"}'] == "1"
    assert int(samples['kestrel_packets_innovative_total{bundle="maps"}']) > 0
    assert samples["kestrel_fleet_go"] == "1"
    assert samples['kestrel_fleet_peers{state="verified"}'] == "2"


@pytest.mark.skipif(not shutil.which("chromedriver"), reason="needs chromedriver")
def test_the_page_in_a_browser(fleet, bundle, tmp_path):
    source = fleet.source(bundle, "--name", "hq", "--http", "0")
    join(fleet, source, NASTY, "--site", "<b>camp</b>").wait_for("complete")

    with Browser(tmp_path / "browser") as browser:
        browser.open(source.wait_for("http")["url"])
        wait_until(lambda: browser.texts("#verdict") == ["UNCONFIRMED"])
        assert sorted(browser.texts("#peers td:first-child bdi")) == [NASTY, "hq"]
        assert browser.texts("main img, main b") == []
        assert len(browser.texts("#plot polyline")) == 3

        browser.type("#search", "camp")
        wait_until(lambda: browser.texts("#peers td:first-child bdi") == [NASTY])
        browser.type("#expect", "2" + ENTER)
        wait_until(lambda: browser.texts("#verdict") == ["GO"])
        browser.type("#expect", "3" + ENTER)  # which makes 23
        wait_until(lambda: browser.texts("#verdict") == ["NO-GO"])
        assert browser.errors() == []

        source.kill()
        wait_until(lambda: browser.texts("#verdict") == ["UNKNOWN"])


def test_the_search_ignores_the_case_of_any_letter(fleet, bundle):
    source = fleet.source(bundle, "--name", "École", "--site", "Ολύμπος", "--http", "0")
    page_says(source, lambda view: view["known"] == 1)
    matching = {"search=ÉCOLE": 1, "search=école": 1, "search=e\u0301co": 1, "site=ΟΛΎΜΠΟΣ": 1, "search=ècole": 0}
    for query, count in matching.items():
        assert json.loads(get(source, "fleet.json?" + urllib.parse.quote(query, safe="=")))["matching"] == count, query
    assert json.loads(get(source, "fleet.json?search=%FF"))["matching"] == 0


def test_letter_case_does_not_matter_in_any_label(fleet, bundle):
    source = fleet.source(bundle, "--site", "Kélé A")
    for number, site in enumerate(["KÉLÉ\u00a0A", "ke\u0301le\u0301 a"]):
        join(fleet, source, f"laptop{number}", "--site", site)
    assert [site["name"] for site in ask_json(fleet, source, "--expect", "3", "--wait")["sites"]] == ["kélé a"]
