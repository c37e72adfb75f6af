"""Two running peers that have one identity, since a state folder was copied."""

import os
import shutil
import signal
import subprocess

import pytest
from harness import kestrel, wait_until, write_random
from test_fleet import ask_json, by_name, join, own_cache  # noqa: F401
from test_fresh_go import modified


def cloned(fleet, tmp_path):
    """A publisher that is stopped, and a standby with a copy of its state folder."""
    office, standby = fleet.source(write_random(tmp_path / "v1", 1000)), fleet.machine()
    office.stop()
    shutil.copytree(office.state, standby.state, dirs_exist_ok=True)
    return office, standby


@pytest.mark.parametrize("contact", ["laptop", "office"])
def test_a_publication_that_was_ignored_on_a_cloned_standby_prevents_a_go(fleet, tmp_path, contact):
    office, standby = cloned(fleet, tmp_path)
    for number in (2, 3):
        office.publish(write_random(tmp_path / f"v{number}", 1000, seed=number))
        office.start().wait_for("complete", version=number)
        office.stop()
    laptop = join(fleet, office.start(), "laptop")
    laptop.wait_for("complete", version=3)
    standby.publish(write_random(tmp_path / "other", 1000, seed=4))
    standby.start("--name", "standby", peers=[laptop if contact == "laptop" else office])
    standby.wait_for_log("There is no go until")
    standby.wait_for("complete", version=3)

    # Long enough for a peer to be taken for silent, which takes 20 s.
    kestrel("fleet", *office.places[:6], "--expect", "2", "--wait", "--timeout", "60s", code=1)
    view = ask_json(fleet, office, "--expect", "2", code=1)
    assert by_name(view)["standby"]["state"] == "publication_ignored"

    standby.stop()
    assert ask_json(fleet, office, "--expect", "2", "--wait")["known"] == 2


def test_twins_that_are_both_ready_count_once(fleet, tmp_path):
    office, standby = cloned(fleet, tmp_path)
    laptop = join(fleet, office.start(), "laptop")
    standby.start("--name", "standby", peers=[laptop]).wait_for("complete")
    view = ask_json(fleet, office, "--expect", "2", "--wait")
    assert (view["known"], view["verified"], view["versions"][0]["verified"]) == (2, 2, 2)


def start_a_backup_of_a_running_laptop(fleet, *contacts):
    """The backup has run on a spare machine, which is off again."""
    laptop, spare = fleet.machine().start("--name", "laptop", peers=contacts), fleet.machine()
    laptop.wait_for("complete")
    laptop.process.send_signal(signal.SIGSTOP)  # or a record may be renamed under the copy
    os.waitid(os.P_PID, laptop.process.pid, os.WSTOPPED)
    subprocess.run(["cp", "-a", laptop.state, laptop.out, spare.folder], check=True)
    laptop.process.send_signal(signal.SIGCONT)
    spare.start("--name", "laptop", peers=contacts).wait_for("complete")
    ask_json(fleet, contacts[0], "--expect", len(contacts) + 1, "--wait")
    spare.stop()
    return laptop


def test_a_backup_of_a_running_laptop_does_not_speak_for_it(fleet, tmp_path):
    office = fleet.source(write_random(tmp_path / "v1", 1000))
    colleague = join(fleet, office, "colleague")
    laptop = start_a_backup_of_a_running_laptop(fleet, office, colleague)
    colleague.stop()  # with the spare's card, which it hands on when it is back
    with modified(laptop):
        wait_until(lambda: by_name(ask_json(fleet, office, "--expect", "9", code=1))["laptop"]["state"] == "modified")
        laptop.stop()
    colleague.start("--name", "colleague", peers=[office]).wait_for("complete")
    ask_json(fleet, office, "--expect", "3", "--wait", "--timeout", "30s", code=1)
