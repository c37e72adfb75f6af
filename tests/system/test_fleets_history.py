"""Commands go by what the fleet has had, however many trials, pushes and lost versions lie between."""

import shutil

import pytest
from harness import wait_until, write_random
from operating import enrol, event_of, gives_a_go, publish, run_on
from test_push import push


def write_tiles(folder, count, size=1000):
    folder.mkdir()
    for tile in range(count):
        write_random(folder / f"tile{tile}", size, tile)
    return folder


@pytest.mark.parametrize("size", [1000, 40_000])
@pytest.mark.parametrize("audience", [[], ["--to", "camp"]])
def test_a_small_trial_lets_no_shrunken_version_reach_the_rest(fleet, tmp_path, size, audience):
    office = fleet.machine("office")
    office.publish(write_tiles(tmp_path / "maps", 30))
    office.publish(sample := write_tiles(tmp_path / "sample", 1, size), "maps", "--to", "tester", "--allow-shrink")
    write_random(sample / "more", 100)
    office.publish(sample, "maps", "--to", "tester")
    assert "drop most" in run_on(office, "publish", sample, "--name", "maps", *audience, code=2).stderr


@pytest.mark.parametrize("key", ["recovery.key", "branch.key"])
def test_another_key_of_the_fleet_is_refused_without_its_comments(fleet, tmp_path, key):
    office = fleet.machine("office").start()
    run_on(office, "key", "add", fleet.key.with_name("branch.key"))
    lines = fleet.key.with_name(key).read_text().splitlines(keepends=True)
    (copy := tmp_path / "notes").write_text("".join(line for line in lines if not line.startswith("#")))
    assert "whole fleet" in run_on(office, "publish", copy, "--name", "notes", code=2).stderr


def test_a_rollback_refuses_a_version_whose_number_the_fleet_gave_to_another(fleet):
    office, deputy = fleet.machine("office"), fleet.machine("deputy")
    publish(office, 1)
    assert deputy.start("--exit-when-complete", peers=[office.start()]).wait_for_exit() == 0
    office.stop()
    for machine, seed in [(office, 2), (office, 3), (deputy, 12), (deputy, 13), (deputy, 14)]:
        publish(machine, seed)
    office.start(peers=[deputy.start()]).wait_for("complete", version=4)
    assert "is not the fleet's" in run_on(office, "rollback", "maps", 2, code=2).stderr


@pytest.mark.parametrize("command", [["rollback", "maps", 1], ["promote", "maps"]])
def test_a_priority_counts_though_the_bundle_was_once_hurried(fleet, command):
    office = fleet.machine("office")
    office.publish(publish(office, 1), "maps", "--priority", 1)
    publish(office, 2, "--to", "tester")
    assert event_of(office, *command, "--priority", 9)["priority"] == 9


def test_a_promotion_never_lowers_the_progress_of_its_trial(fleet, tmp_path):
    office, tester = fleet.machine("office"), fleet.machine("tester")
    office.publish(write_tiles(tmp_path / "maps", 3000), "maps", "--to", "tester")
    tester.start(peers=[office.start()]).wait_for("complete")
    before = len(tester.events("progress"))
    run_on(office, "promote", "maps")
    figures = []
    while len(tester.events("complete")) < 2:
        figures += tester.status()
    assert {it["saved_bytes"] for it in figures + tester.events("progress")[before:]} == {3_000_000}


@pytest.mark.parametrize("is_whole", [False, True])
def test_nor_does_a_restart_before_it_has_taken_the_trials_files(fleet, tmp_path, is_whole):
    office, tester, maps = fleet.machine("office"), fleet.machine("tester"), tmp_path / "maps"
    write_random(maps / "data", 6_000_000)
    office.publish(maps, "maps", "--to", "tester")
    tester.start(*([] if is_whole else ["--down", "8mbit"]), peers=[office.start()])
    tester.wait_for("complete") if is_whole else tester.wait_for("progress", lambda it: it["decoded_bytes"] > 0)
    tester.stop()
    figures = tester.status()
    run_on(office, "promote", "maps")
    tester.start("--down", "8mbit", peers=[office]).wait_for("progress")
    wait_until(lambda: len(list(tester.state.glob("versions/*/ledger"))) == 2, "the promotion")
    tester.kill()
    figures += tester.events("progress") + tester.status()
    tester.start(peers=[office]).wait_for("complete")
    figures += tester.events("progress")
    decoded = [it["decoded_bytes"] for it in figures]
    assert decoded == sorted(decoded)


def push_from_a_new_server(fleet, path, hub):
    server = enrol(fleet, "server")
    push(server, path, hub)
    shutil.rmtree(server.folder)


def test_nightly_pushes_of_the_same_files_leave_room_for_the_offices_repeat(fleet, tmp_path):
    office = fleet.machine("office")
    maps = publish(office, 1)
    hub = fleet.machine("hub").start()
    office.start(peers=[hub])
    hub.wait_for("complete")
    for _ in range(8):
        push_from_a_new_server(fleet, maps, hub)
    office.publish(maps)
    assert gives_a_go(office, "--expect", 2, "--wait")
    push_from_a_new_server(fleet, changed(maps, tmp_path, 1), hub)
    office.wait_for("complete", version=2)
    assert gives_a_go(office, "--expect", 2, "--wait")


def changed(path, folder, build):
    (copy := folder / "build").write_bytes(path.read_bytes() + bytes([build]))
    return copy


def test_an_office_whose_repeat_has_left_the_handovers_does_not_object(fleet, tmp_path):
    office, hub = fleet.machine("office"), fleet.machine("hub")
    maps = publish(office, 1)
    office.start(peers=[hub.start()])
    hub.wait_for("complete")
    office.publish(maps)
    assert gives_a_go(office, "--expect", 2, "--wait")
    office.stop()
    for build in range(26):
        push_from_a_new_server(fleet, changed(maps, tmp_path, build), hub)
    office.start(peers=[hub]).wait_for("complete", version=27)
    assert gives_a_go(office, "--expect", 2, "--wait")
