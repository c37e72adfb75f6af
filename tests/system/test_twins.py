"""Two machines that have one identity, since a state folder was copied."""

import os
import shutil
import signal

import pytest
from harness import wait_until, write_random
from laptops import cache, copy_disk, finish, laptop_counts, modified, office, start_unfinished  # noqa: F401
from operating import id_of, run_on
from watching import ask_json, by_name, join

# ruff: noqa: F811


def states(fleet, office):
    return {name: peer["state"] for name, peer in by_name(ask_json(fleet, office, "--expect", "9", code=1)).items()}


def wait_until_cloned(machine):
    """As its own record has it, so that nobody need watch."""
    wait_until(lambda: (machine.state / "starts").read_bytes().partition(b"\n")[2][33] == 1, "it to know of its clone")


@pytest.mark.parametrize("contact", ["laptop", "office"])
@pytest.mark.parametrize("publication", [None, "ignored"])
def test_a_standby_that_has_the_publishers_identity_prevents_a_go(fleet, office, tmp_path, contact, publication):
    office.stop()
    standby, newest = fleet.machine(), 3 if publication else 1
    shutil.copytree(office.state, standby.state)
    for number in range(2, newest + 1):
        office.publish(write_random(tmp_path / f"v{number}", 4_000_000, seed=number))
    if publication:
        standby.publish(write_random(tmp_path / "other", 4_000_000, seed=4))
    laptop = join(fleet, office.start("--name", "office"), "laptop")
    laptop.wait_for("complete", version=newest)
    standby.start("--name", "office", peers=[laptop if contact == "laptop" else office])
    standby.wait_for("complete", version=newest)
    if publication:
        standby.wait_for_log("There is no go until")
    wait_until_cloned(office)
    assert by_name(ask_json(fleet, office, "--expect", "2", code=1))["office"]["state"] == "cloned"
    standby.stop()
    assert by_name(ask_json(fleet, office, "--expect", "2", code=1))["office"]["state"] == "cloned"


def test_clones_that_ran_together_prevent_a_go_until_both_have_new_identities_and_the_old_one_is_revoked(fleet, office):
    laptop, spare = fleet.machine(), fleet.machine()
    finish(laptop, office)
    copy_disk(laptop, spare)
    for each in (laptop, spare):
        each.start("--name", "laptop", peers=[office])
    wait_until_cloned(laptop)
    for each in (laptop, spare):
        each.stop()
    assert states(fleet, office)["laptop"] == "cloned"
    assert laptop.start("--name", "laptop", "--exit-when-complete", peers=[office]).wait_for_exit() == 1
    assert not laptop_counts(office, "--expect", "2", code=1)

    old = id_of(laptop)
    for each, name in [(laptop, "laptop"), (spare, "spare")]:
        (each.state / "identity").unlink()
        each.start("--name", name, peers=[office]).wait_for("complete")
    assert "cloned" in ask_json(fleet, office, "--expect", "3", code=1)["reasons"]
    run_on(office, "revoke", old, "--key", fleet.key)
    assert ask_json(fleet, office, "--expect", "3", "--wait")["verified"] == 3


def test_each_clone_is_judged_under_its_own_name(fleet, office):
    laptop, spare = fleet.machine(), fleet.machine()
    finish(laptop, office)
    copy_disk(laptop, spare)
    for each, name in [(laptop, "laptop"), (spare, "spare")]:
        each.start("--name", name, peers=[office])
    wait_until(lambda: states(fleet, office).items() >= {("laptop", "cloned"), ("spare", "cloned")})
    for each in (laptop, spare):
        each.stop()
    assert states(fleet, office).items() >= {("laptop", "cloned"), ("spare", "cloned")}


def test_an_image_of_a_running_laptop_does_not_speak_for_it(fleet, office, cache):
    colleague, spare = join(fleet, office, "colleague"), fleet.machine()
    laptop = fleet.machine().start("--name", "laptop", peers=[office, colleague])
    laptop.wait_for("complete")
    laptop.process.send_signal(signal.SIGSTOP)  # or a record may be renamed under the copy
    os.waitid(os.P_PID, laptop.process.pid, os.WSTOPPED)
    copy_disk(laptop, spare)
    laptop.process.send_signal(signal.SIGCONT)
    spare.start("--name", "laptop", peers=[office, colleague]).wait_for("complete")
    wait_until_cloned(laptop)
    spare.stop()
    colleague.stop()  # with the spare's card, which it hands on when it is back
    with modified(laptop):
        laptop.stop()
    colleague.start("--name", "colleague", peers=[office]).wait_for("complete")
    assert not laptop_counts(office, "--expect", "3", code=1)


def test_of_clones_that_never_ran_together_the_last_speaks_for_both(fleet, office, tmp_path):
    """A limit: one laptop that missed an update, and then took it, would have signed the same cards."""
    laptop, spare = fleet.machine(), fleet.machine()
    finish(laptop, office)
    copy_disk(laptop, spare)
    office.publish(write_random(tmp_path / "v2", 4_000_000, seed=2))
    office.wait_for("complete", version=2)
    start_unfinished(laptop, office)
    laptop.stop()
    spare.start("--name", "laptop", peers=[office]).wait_for("complete", version=2)
    spare.stop()
    assert laptop_counts(office, "--expect", "2", code=0)
