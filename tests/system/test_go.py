"""A go, and an exit code of 0, are given only when all is well."""

import json
import shutil
import socket
import subprocess
import time

import pytest
from browser import ENTER, Browser
from harness import events_in, kestrel, wait_until, write_random
from test_field import on_a_worse_machine
from watching import ask_json, by_name, get, join, own_cache  # noqa: F401


@pytest.fixture
def office(fleet, tmp_path):
    return fleet.source(write_random(tmp_path / "v1", 1000), "--name", "office", "--http", "0")


@pytest.fixture
def dead_contact():
    with socket.socket(type=socket.SOCK_DGRAM) as silent:
        silent.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{silent.getsockname()[1]}"


def page_once(machine, expect, condition):
    return wait_until(lambda: condition(view := json.loads(get(machine, f"fleet.json?expect={expect}"))) and view)


def state_of(name):
    return lambda view: view["verdict"] != "counting" and by_name(view).get(name, {}).get("state")


def test_no_go_while_a_running_laptop_lacks_the_bundle_and_every_form_says_why(fleet, tmp_path):
    office = fleet.source(write_random(tmp_path / "large", 20_000_000), "--name", "office", "--http", "0")
    join(fleet, office, "spare", "--down", "200kbit")
    page = page_once(office, 1, state_of("spare"))
    assert (page["verdict"], page["reasons"], page["lacking"]) == ("no_go", ["peer_not_ready"], 1)
    assert 'kestrel_fleet_no_go{reason="peer_not_ready"} 1' in get(office, "metrics/fleet?expect=1")
    table = kestrel("fleet", *office.places[:6], "--expect", "1", code=1).stdout
    assert table.startswith("NO-GO: 1 of 1 expected")
    assert "not counted: 1 " in table


def test_no_go_while_a_program_keeps_a_copy_modified(fleet, office):
    laptop = join(fleet, office, "laptop")
    page_once(office, 2, lambda view: view["verdict"] == "go")
    (laptop.out / "maps").chmod(0o644)
    with (laptop.out / "maps").open("r+b", buffering=0) as writer:
        writer.write(b"edit")
        view = page_once(office, 1, lambda view: state_of("laptop")(view) == "modified")
    assert (view["verdict"], view["reasons"]) == ("no_go", ["peer_not_ready"])


def test_a_hook_blocks_a_go_while_it_runs_and_until_a_repeat_succeeds(fleet, office, tmp_path):
    begin, mended = tmp_path / "begin", tmp_path / "mended"
    hook = f"until [ -e {begin} ] || ! kill -0 $PPID; do sleep 0.05; done; test -e {mended}"
    laptop = join(fleet, office, "laptop", "--on-complete", hook)
    assert page_once(office, 2, lambda view: state_of("laptop")(view) == "hook_running")["verdict"] == "no_go"
    begin.touch()
    assert "1 hook failed" in page_once(office, 2, lambda view: state_of("laptop")(view) == "hook_failed")["summary"]
    mended.touch()
    page_once(office, 2, lambda view: view["verdict"] == "go")
    assert [event["exit_code"] for event in laptop.events("hook")][-2:] == [1, 0]


@pytest.mark.parametrize("ending", ["exit 3", "kill -KILL $$"])
def test_a_hook_that_did_not_succeed_gives_1_and_runs_again_at_the_next_start(fleet, office, tmp_path, ending):
    calls, mended = tmp_path / "calls", tmp_path / "mended"
    options = [
        "--exit-when-complete",
        "--on-complete",
        f"echo $KESTREL_ATTEMPT >> {calls}; [ -e {mended} ] || {ending}",
    ]
    laptop = fleet.machine()
    assert laptop.start(*options, peers=[office]).wait_for_exit() == 1
    assert "has not succeeded" in laptop.status()[0]["obstacle"]
    mended.touch()
    attempts = len(calls.read_text().split()) + 1
    for _ in range(2):
        assert laptop.start(*options, peers=[office]).wait_for_exit() == 0
    assert calls.read_text().split() == [str(n + 1) for n in range(attempts)]
    assert laptop.status()[0]["obstacle"] is None


def test_a_hook_that_takes_the_machine_down_does_not_loop_and_does_not_count(fleet, office, tmp_path):
    calls = tmp_path / "calls"
    options = ["--name", "laptop", "--on-complete", f"echo ran >> {calls}; kill -KILL $PPID $$"]
    laptop = fleet.machine()
    for _ in range(3):
        laptop.launch(laptop.command(*options, peers=[office]))
        assert laptop.wait_for_exit() == -9
    for _ in range(2):
        laptop.start(*options, peers=[office]).wait_for_log("is not run again")
        page_once(office, 2, lambda view: state_of("laptop")(view) == "hook_failed")
        assert laptop.stop() == 0
    assert calls.read_text().split() == ["ran"] * 3
    assert laptop.start("--exit-when-complete", "--on-complete", "true", peers=[office]).wait_for_exit() == 0


def test_nor_does_one_that_fails_and_then_reboots(fleet, office, tmp_path):
    if subprocess.run(["unshare", "-rm", "true"], check=False).returncode != 0:
        pytest.skip("needs a mount namespace")
    calls, boot = tmp_path / "calls", tmp_path / "boot"
    booted = ["unshare", "-rm", "sh", "-c", f'mount --bind {boot} /proc/sys/kernel/random/boot_id && exec "$@"', "sh"]
    laptop = fleet.machine()
    command = laptop.command("--exit-when-complete", "--on-complete", f"cat {boot} >> {calls}; exit 1", peers=[office])
    for number in range(5):
        boot.write_text(f"{number}\n")
        laptop.launch([*booted, *command])
        assert laptop.wait_for_exit() == 1
    assert sorted(set(calls.read_text().split())) == ["0", "1", "2"]


def test_a_hook_runs_again_if_the_power_failed_before_its_work_was_synced(fleet, office, tmp_path):
    laptop, work = fleet.machine(), tmp_path / "work"
    options = ["--exit-when-complete", "--on-complete", f"touch {work}"]
    laptop.launch(laptop.command(*options, peers=[office]), env=on_a_worse_machine("SHIM_DIE_IN_SYNC", str(work)))
    assert laptop.wait_for_exit() == -9
    work.unlink()
    assert laptop.start(*options, peers=[office]).wait_for_exit() == 0
    assert work.exists()


def test_no_go_after_a_restored_publisher_was_ignored_until_it_publishes_again(fleet, office, tmp_path):
    office.stop()
    subprocess.run(["cp", "-a", office.state, tmp_path / "backup"], check=True)
    laptop = join(fleet, office.start(), "laptop")
    for version in (2, 3):
        office.publish(write_random(tmp_path / f"v{version}", 1000, seed=version))
        laptop.wait_for("complete", version=version)
    office.stop()
    shutil.rmtree(office.state)
    (tmp_path / "backup").rename(office.state)
    correction = write_random(tmp_path / "correction", 1000, seed=9)
    assert office.publish(correction)["version"] == 2

    beside = kestrel("fleet", *office.places[:6], "--peer", laptop.address, "--expect", "1", "--json", code=1)
    assert "publication_ignored" in events_in(beside.stdout)[-1]["reasons"]
    for _ in range(2):
        office.start("--name", "office", peers=[laptop]).wait_for_log("the fleet ignored")
        assert by_name(ask_json(fleet, laptop, "--expect", "2", code=1))["office"]["state"] == "publication_ignored"
        office.stop()
    assert "ignored v2" in office.status()[0]["obstacle"]

    assert office.publish(correction)["version"] == 4
    office.start("--name", "office", peers=[laptop])
    assert ask_json(fleet, laptop, "--expect", "2", "--wait")["versions"][0]["version"] == 4


def test_a_publication_counts_even_if_its_ledger_is_damaged(fleet, office, tmp_path):
    laptop = join(fleet, office, "laptop")
    laptop.wait_for("complete")
    office.stop()
    before = set(office.state.glob("versions/*/ledger"))
    office.publish(write_random(tmp_path / "v2", 1000, seed=2))
    [ledger] = set(office.state.glob("versions/*/ledger")) - before
    ledger.write_bytes(b"")
    table = kestrel("fleet", *office.places[:6], "--peer", laptop.address, "--expect", "1", code=1).stdout
    assert table.startswith("NO-GO: 0 of 1")


def test_a_publication_that_was_taken_and_then_replaced_is_not_ignored(fleet, office, tmp_path):
    second = join(fleet, office, "second")
    second.wait_for("complete")
    office.stop()
    second.publish(write_random(tmp_path / "v2", 1000, seed=2))
    second.wait_for("complete", version=2)
    assert office.start("--exit-when-complete", peers=[second]).wait_for_exit() == 0
    assert office.events("complete")[-1]["version"] == 2


def test_nor_is_one_that_the_same_machine_replaced_before_anybody_came(office, tmp_path):
    for version in (2, 3):
        office.publish(write_random(tmp_path / f"v{version}", 1000, seed=version))
        office.wait_for("complete", version=version)
    assert office.stop() == 0
    assert "ignored" not in office.log()


@pytest.mark.parametrize("as_contact", [False, True])
def test_a_blank_neighbour_does_not_confirm_an_old_version(fleet, office, dead_contact, as_contact):
    laptop = fleet.machine()
    assert laptop.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
    office.stop()
    blank = fleet.machine()
    if as_contact:
        laptop.start("--exit-when-complete", peers=[dead_contact, blank.start(peers=[dead_contact])])
    else:
        blank.start(peers=[dead_contact, laptop.start("--exit-when-complete", peers=[dead_contact])])
    assert laptop.wait_for_exit() == 1
    assert "may have newer" in laptop.log()


def test_a_relay_with_nobody_further_to_ask_confirms_while_the_publisher_is_off(fleet, office):
    relay = fleet.machine().start()
    office.stop()
    office.start(peers=[relay])
    relay.wait_for("complete")
    office.stop()
    laptop = fleet.machine()
    for _ in range(2):
        assert laptop.start("--exit-when-complete", peers=[relay]).wait_for_exit() == 0


def test_a_laptop_that_is_cut_off_says_since_when_also_after_a_restart(fleet, office, dead_contact):
    began = int(time.time())
    laptop = join(fleet, office, "laptop")
    laptop.wait_for("complete")
    wait_until(lambda: laptop.status()[0]["in_touch"])
    assert laptop.status()[0]["out_of_touch_since"] is None
    office.stop()
    since = wait_until(lambda: laptop.status()[0]["out_of_touch_since"])
    assert began - 1 <= since <= time.time()
    date = time.strftime("since %Y-%m-%d %H:%M", time.localtime(since))
    assert f"cut off from the fleet {date}" in kestrel("status", *laptop.places[:6]).stdout

    laptop.kill()
    laptop.start(peers=[dead_contact]).wait_for_log(f"Cut off from the fleet {date}")
    assert laptop.status()[0]["out_of_touch_since"] == since
    office.start(peers=[laptop])
    wait_until(lambda: laptop.status()[0]["in_touch"])


def test_withdrawn_names_do_not_prevent_a_go(fleet, office, tmp_path):
    laptop = join(fleet, office, "laptop", "--on-complete", f"echo $KESTREL_VERSION >> {tmp_path}/calls")
    names = [f"{i:02}".ljust(64, "x") for i in range(14)]
    for name in names:
        office.publish(tmp_path / "v1", name)
        laptop.wait_for("complete", name=name)
        kestrel("withdraw", name, "--key", fleet.key, *office.places[:6])
    for name in names:
        laptop.wait_for("withdrawn", name=name)
    view = ask_json(fleet, office, "--expect", "2", "--wait")
    assert [version["name"] for version in view["versions"]] == ["maps"]
    assert set((tmp_path / "calls").read_text().split()) == {"1"}


@pytest.mark.skipif(not shutil.which("chromedriver"), reason="needs chromedriver")
def test_the_page_gives_no_go_for_the_first_digit_of_the_expected_number(office, fleet, tmp_path):
    join(fleet, office, "laptop")
    with Browser(tmp_path / "browser") as browser:
        browser.open(office.wait_for("http")["url"])
        wait_until(lambda: "2 of 2 known" in browser.texts("#summary")[0])
        browser.run(
            "window.shown = []; const verdict = document.getElementById('verdict');"
            "new MutationObserver(() => shown.push(verdict.textContent)).observe(verdict, {childList: true})"
        )
        browser.type("#expect", "1")
        wait_until(lambda: "Press Enter" in browser.texts("#summary")[0])  # the answer for 1 has been drawn
        browser.type("#expect", "4" + ENTER)
        wait_until(lambda: "2 of 14 expected" in browser.texts("#summary")[0])
        assert browser.run("return shown") == ["NO-GO"]

        browser.type("#expect", "\b\b2")
        browser.type("#search", "laptop")  # leaving the field completes the number too
        wait_until(lambda: browser.texts("#verdict") == ["GO"])
        assert browser.errors() == []
