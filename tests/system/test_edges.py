"""Right answers where a publisher, a peer or a disk knows less than usual."""

import os
import signal
import subprocess
import time

import pytest
from harness import events_in, kestrel, wait_until, write_random, write_tree
from test_field import on_a_worse_machine
from test_fleet import ask_json, by_name, join, own_cache  # noqa: F401
from test_go import dead_contact, office  # noqa: F401
from test_hung_share import with_share
from test_publish import NOBODY, as_root, publish

# ruff: noqa: F811


def after_mounting(mount):
    under = ["unshare", "-m", "sh", "-c", f'mount {mount} && exec "$@"', "sh"]
    if subprocess.run([*under, "true"], check=False).returncode != 0:
        pytest.skip("may not mount")
    return under


def test_no_go_for_an_ignored_publication_that_a_lagging_laptop_took_first(fleet, office, tmp_path):
    restored = fleet.machine()
    office.stop()
    subprocess.run(["cp", "-a", office.state, restored.state], check=True)
    (restored.state / "identity").unlink()
    for version in (2, 3):
        office.publish(write_random(tmp_path / f"v{version}", 1000, seed=version))
    restored.publish(write_random(tmp_path / "correction", 1000, seed=9))
    laptop = join(fleet, restored.start("--name", "restored"), "laptop")
    laptop.wait_for("complete", version=2)

    office.start(peers=[restored, laptop])
    restored.wait_for_log("the fleet ignored")
    assert by_name(ask_json(fleet, laptop, "--expect", "2", code=1))["restored"]["state"] == "publication_ignored"


def test_a_publication_that_went_only_by_stick_is_replaced_by_the_next_publisher(fleet, tmp_path):
    first, second, stick = fleet.machine(), fleet.machine(), tmp_path / "stick"
    first.publish(write_random(tmp_path / "v1", 1000))
    stick.mkdir()
    kestrel("export", stick, *first.places[:6])
    kestrel("import", stick, *second.places)
    second.publish(write_random(tmp_path / "v2", 1000, seed=2))
    second.start().wait_for("complete", version=2)

    beside = kestrel("fleet", *first.places[:6], "--peer", second.address, "--expect", "1", "--json")
    assert events_in(beside.stdout)[-1]["verdict"] == "go"
    assert first.start("--exit-when-complete", peers=[second]).wait_for_exit() == 0
    assert (first.state / "publications/maps.replaced").exists()


def test_a_camp_that_is_cut_off_together_says_since_when(fleet, office):
    began = int(time.time())
    relay = join(fleet, office, "relay")
    camp = [relay, join(fleet, relay, "laptop")]
    for machine in camp:
        machine.wait_for("complete")
        wait_until(lambda machine=machine: machine.status()[0]["in_touch"])
    office.stop()
    for machine in camp:
        assert wait_until(lambda machine=machine: machine.status()[0]["out_of_touch_since"]) >= began - 1
    camp[1].wait_for_log("has a way to the publisher or a first contact. Cut off from the fleet since")
    office.start(peers=[relay])
    wait_until(lambda: all(machine.status()[0]["in_touch"] for machine in camp))


@pytest.mark.parametrize("on_its_own_list", [False, True])
def test_a_first_contact_that_is_cut_off_confirms_nothing(fleet, office, dead_contact, on_its_own_list):
    relay = join(fleet, office, "relay")
    relay.wait_for("complete")
    office.stop()
    relay.stop()
    relay.start(peers=[dead_contact, *[relay.address] * on_its_own_list], listen=relay.address)
    assert fleet.machine().start("--exit-when-complete", peers=[relay]).wait_for_exit() == 1


@as_root
def test_where_no_lease_is_permitted_only_quiet_files_are_signed(fleet, tmp_path):
    machine, theirs = fleet.machine(), write_random(tmp_path / "theirs", 1000)
    os.chown(theirs, NOBODY, NOBODY)
    command = ["publish", theirs, "--name", "maps", *machine.places[:6]]
    without_leases = ["setpriv", "--bounding-set=-lease,-sys_ptrace"]
    with theirs.open("ab"):
        assert "may still be on its way" in kestrel(*command, under=without_leases, code=2).stderr


@as_root
def test_nothing_is_signed_for_a_silent_peer_that_may_see_other_files(fleet, tmp_path):
    machine, tree = fleet.machine(), write_tree(tmp_path / "tree")
    machine.launch([*after_mounting(f"-t tmpfs none {tree}/maps"), *machine.command()])
    machine.wait_for("listening")
    (machine.state / "control").unlink()
    assert "may not be able to read" in publish(machine, tree, code=2).stderr
    machine.stop(signal.SIGKILL)
    assert machine.status() == []


def test_a_peer_without_a_socket_that_sees_the_same_files_serves_them(fleet, office, tmp_path):
    (office.state / "control").unlink()
    office.publish(write_random(tmp_path / "v2", 1000, seed=2))
    office.wait_for("complete", version=2)


@as_root
@pytest.mark.parametrize("path", ["view/maps", "view"])
def test_an_installed_bundle_is_known_through_a_bind_mount(fleet, tmp_path, path):
    laptop = fleet.machine().start(peers=[fleet.source(write_tree(tmp_path / "tree"))])
    laptop.wait_for("complete")
    (tmp_path / "view/maps").mkdir(parents=True)
    under = after_mounting(f"--bind {laptop.out}/maps {tmp_path}/view/maps")
    done = kestrel("publish", tmp_path / path, "--name", "other", *laptop.places[:6], under=under, code=2)
    assert f'the output folder "{laptop.out}"' in done.stderr


def test_a_hung_share_holds_up_no_hook(fleet, office, tmp_path):
    (tmp_path / "share.away").touch()
    options = ["--exit-when-complete", "--on-complete", "true"]
    assert fleet.machine().start(*options, peers=[office], env=with_share(tmp_path / "share")).wait_for_exit() == 0


def test_a_hook_counts_once_a_slow_disk_is_synced_and_others_run_meanwhile(fleet, office, tmp_path):
    slow, calls = tmp_path / "slow", tmp_path / "calls"
    office.publish(tmp_path / "v1", "orders")
    laptop = fleet.machine()
    assert laptop.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
    options = ["--exit-when-complete", "--on-complete", f"touch {slow}; echo $KESTREL_NAME >> {calls}"]
    laptop.start(*options, peers=[office], env=on_a_worse_machine("SHIM_SLOW_SYNC", str(slow)))
    wait_until(lambda: calls.exists() and len(calls.read_text().split()) == 2)
    assert laptop.events("hook") == []
    slow.unlink()
    assert laptop.wait_for_exit() == 0
    assert sorted(calls.read_text().split()) == ["maps", "orders"]
