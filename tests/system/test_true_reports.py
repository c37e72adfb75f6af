"""What a command says of its own machine is true, and leaves out nothing that prevents a go."""

import shutil
import socket

from harness import WITHOUT_OVERRIDE, events_in, expect, kestrel, known_bug, wait_until, write_random
from mounted import run
from operating import enrol, event_of, id_of, publish, run_on
from test_formats import caps_of
from test_own_word import office  # noqa: F401
from test_push import push
from watching import by_name, join, own_cache  # noqa: F401

# ruff: noqa: F811

WITH_ANY_CODE = ["sh", "-c", '"$@"; :', "-"]


def test_status_says_that_a_machine_is_a_clone(fleet, office):
    first, second = join(fleet, office, "first"), fleet.machine("second")
    first.wait_for("complete")
    second.state.mkdir(mode=0o700)
    shutil.copy2(first.state / "identity", second.state)
    second.start(peers=[office]).wait_for("complete")

    def is_known():
        view = events_in(run_on(office, "fleet", "--json", under=WITH_ANY_CODE).stdout)[-1]
        row = by_name(view).get("second", {})
        return row.get("state") == "cloned" and row

    assert wait_until(is_known, "the clone to say so")["cause"].startswith("two machines have run with its key")
    said = run_on(second, "status", under=WITH_ANY_CODE)
    assert "no go: two machines have run with its key" in said.stdout


@known_bug("a peer gives up its state folder while it starts again for a new site or only")
def test_a_peer_that_starts_again_is_not_said_to_be_off(fleet, office, barrier):
    laptop = fleet.machine("laptop").start(peers=[office], env=barrier.env())
    laptop.wait_for("complete")
    with barrier.before("flock", laptop.state / "lock") as starting:
        run_on(office, "set", "--machine", "laptop", "site=east")
        starting.wait()
        said = run_on(laptop, "fleet", under=WITH_ANY_CODE).stderr
    expect("no peer runs" not in said, said)


def test_set_lists_no_setting_that_reaches_nobody_without_saying_so(fleet, office):
    laptop = fleet.machine("laptop").start()
    laptop.stop()
    run_on(office, "set", "--machine", id_of(laptop)[:8], "down=2mbit")  # signed as typed, since they have not met
    run_on(office, "set", "--machine", "laptop", "up=3mbit")
    laptop.start(peers=[office]).wait_for("complete")
    wait_until(lambda: caps_of(laptop)[0] == 3e6, "the later setting")
    listing = run_on(office, "set")
    assert caps_of(laptop)[1] != 2e6
    [warning] = listing.stderr.splitlines()
    assert "down=" in warning and "reaches nobody" in warning
    run_on(office, "set", "--machine", id_of(laptop), "down=2mbit")
    wait_until(lambda: not run_on(office, "set").stderr, "the office to have met the laptop")
    assert run_on(office, "set").stdout.count("down=") == 1


def test_an_export_from_a_read_only_state_folder_is_called_one(fleet, tmp_path):
    office, laptop = fleet.machine(), fleet.machine()
    signed = publish(office, 1)
    office.start().wait_for("complete")
    office.stop()
    run("chmod", "-R", "a-w", office.state)
    said = run_on(office, "export", tmp_path / "stick", under=[*WITH_ANY_CODE, *WITHOUT_OVERRIDE])
    kestrel("import", tmp_path / "stick", *laptop.places)
    assert (laptop.out / "maps").read_bytes() == signed.read_bytes()
    assert "not exported" not in said.stdout + said.stderr
    assert "a newer version may not be on record" in said.stderr


def test_a_build_server_can_be_revoked_by_name_after_pushes_from_new_state_folders(fleet, office, tmp_path):
    for number in (1, 2):
        push(fleet.machine(), write_random(tmp_path / f"{number}/forms", 1000, number), office, name="forms")
    assert len(event_of(office, "revoke", socket.gethostname())["machines"]) == 2
    spare = enrol(fleet, "spare")
    push(spare, write_random(tmp_path / "3/forms", 1000, 3), office, "--allow-shrink", name="forms")
    assert "fits several machines" in run_on(office, "revoke", socket.gethostname(), code=2).stderr
