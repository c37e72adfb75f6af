"""No key stands in for another that has its name."""

import re
import shutil
import signal

import pytest
from harness import KESTREL, wait_until, write_random
from operating import enrol, id_of, publish
from test_evidence import roster, sign  # noqa: F401
from watching import ask, ask_json, join, own_cache  # noqa: F401

# ruff: noqa: F811


@pytest.fixture
def two_of_one_name(fleet):
    """The office, a laptop that is ready, and one whose command fails."""
    office = fleet.machine("office")
    publish(office, 1)
    ready, failing = join(fleet, office.start(), "debian"), join(fleet, office, "debian", "--on-complete", "false")
    ready.wait_for("complete")
    failing.wait_for("hook")
    return office, ready, failing


def test_an_unready_one_that_dies_in_a_watch_prevents_the_go(fleet, two_of_one_name, roster):
    office, _, failing = two_of_one_name
    watcher = fleet.machine()
    watcher.launch([KESTREL, "fleet", *office.places[:6], *roster("debian"), "--wait", "--json"])
    watcher.wait_for("fleet")
    failing.kill()
    last = watcher.wait_for("fleet", lambda view: view["verdict"] == "go" or "silent_peer_not_ready" in view["reasons"])
    assert last["verdict"] == "no_go"


@pytest.mark.parametrize("way_out", ["id", "revoke"])
def test_and_so_for_a_watcher_that_never_heard_it_run_until_the_operator_does_as_told(
    fleet, two_of_one_name, roster, way_out
):
    office, ready, failing = two_of_one_name
    failing.stop()
    summary = ask_json(fleet, office, *roster("debian"), code=1)["summary"]
    present, old = (re.search(rf"([0-9a-f]{{16}}) {state}", summary)[1] for state in ("verified", "hook"))
    assert id_of(ready).startswith(present)
    if way_out == "revoke":
        sign(office, "revoke", old)
        ask(fleet, office, *roster("debian"))
    else:
        ask(fleet, office, *roster(f"name,id\ndebian,{old}\n"), code=1)
        ask(fleet, office, *roster(f"name,id\ndebian,{present}\n"))


def test_one_that_waits_to_be_admitted_prevents_the_go_too(fleet, roster):
    office = fleet.machine("office")
    publish(office, 1)
    late = enrol(fleet, "late")
    join(fleet, office.start(), "debian").wait_for("complete")
    sign(office, "revoke", "ab" * 32)
    late.start("--name", "debian", peers=[office]).wait_for("trust", standing="waiting")
    wait_until(lambda: ask_json(fleet, office, code=1)["waiting"])
    assert ask_json(fleet, office, *roster("debian"), code=1)["reasons"] == ["peer_not_ready"]


def test_a_new_key_in_its_output_folder_does_not_excuse_it(fleet, two_of_one_name, roster):
    """An image of its disk, started elsewhere without the identity, leaves the fleet just the same cards."""
    office, _, failing = two_of_one_name
    old = id_of(failing)
    failing.stop()
    (failing.state / "identity").unlink()
    failing.start("--name", "debian", peers=[office]).wait_for("complete")
    ask(fleet, office, *roster("debian"), code=1)
    sign(office, "revoke", old)
    ask(fleet, office, *roster("debian"), "--wait")


def test_nor_does_a_namesake_that_takes_its_card(fleet, two_of_one_name, roster):
    office, ready, failing = two_of_one_name
    ask(fleet, office, *roster("debian"), code=1)
    for laptop in (ready, failing):
        laptop.stop()
    shutil.rmtree(ready.out)
    failing.out.rename(ready.out)
    ready.start("--name", "debian", peers=[office]).wait_for("complete")
    ask(fleet, office, *roster("debian"), code=1)


def test_one_whose_output_folder_was_copied_as_it_ran_is_not_passed_over(fleet, roster):
    office = fleet.machine("office")
    publish(office, 1)
    failing, copy = join(fleet, office.start(), "debian", "--on-complete", "false"), fleet.machine()
    failing.wait_for("hook")
    shutil.copytree(failing.out, copy.out, symlinks=True)
    copy.start("--name", "debian", peers=[office]).wait_for("complete")
    ask(fleet, office, *roster("debian"), code=1)
    failing.stop()
    copy.stop()
    copy.start("--name", "debian", peers=[office]).wait_for("complete")
    assert ask_json(fleet, office, *roster("debian"), code=1)["verified"] == 0


def test_the_first_machine_still_counts_if_the_watch_ends_at_once(fleet, tmp_path, roster):
    office = fleet.source(write_random(tmp_path / "maps", 1000))
    failing = join(fleet, office, "debian", "--on-complete", "false")
    failing.wait_for("hook")
    watcher = fleet.machine()
    watcher.launch([KESTREL, "fleet", *office.places[:6], *roster("debian"), "--wait", "--json"])
    watcher.wait_for("fleet", verdict="no_go")
    join(fleet, office, "debian")
    watcher.wait_for("fleet", lambda view: "a --name of its own" in view["summary"])
    watcher.stop(signal.SIGINT)
    failing.stop()
    assert "a --name of its own" in ask(fleet, office, *roster("debian"), code=1).stdout
