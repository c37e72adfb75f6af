"""`publish --push` is all that a build server needs, and it can be discarded when that gives 0."""

import os
import re
import shutil
from pathlib import Path
from types import SimpleNamespace

import pytest
from harness import KESTREL, events_in, expect, kestrel, known_bug, snapshot, wait_until, write_random, write_tree
from operating import enrol, event_of, run_on, versions_on
from stored_state import STATES, fleet_at_home, restore
from users import site  # noqa: F401

LOSSY = ("--link-loss", "30", "--link-rtt", "20")


def push_words(server, path, contact, *options, name="maps", config="/dev/null"):
    places = ["--config", config, "--fleet", server.fleet.file, "--state", server.state, "--listen", "127.0.0.1:0"]
    way = ["--key", server.fleet.key, "--peer", getattr(contact, "address", contact)]
    return ["publish", path, "--name", name, "--push", *places, *way, "--json", *options]


def push(server, path, contact, *options, code=0, **named):
    return kestrel(*push_words(server, path, contact, *options, **named), code=code)


def begin_push(server, path, contact, *options, env=None, **named):
    """Gives a Machine that stands for the command."""
    job = type(server)(SimpleNamespace(folder=server.folder), f"job{len(list(server.folder.iterdir()))}")
    job.launch([KESTREL, *push_words(server, path, contact, *options, **named)], env=env)
    return job


def try_push(*words):
    job = begin_push(*words)
    job.wait_for_exit()
    return job


def signed(done):
    return [event["version"] for event in events_in(done.stdout, "published")]


@pytest.fixture
def maps(tmp_path):
    return write_tree(tmp_path / "maps")


def test_each_build_comes_from_a_new_server_through_loss(fleet, maps):
    hub = fleet.machine("hub").start(*LOSSY)
    laptop = fleet.machine("laptop").start(*LOSSY, peers=[hub])
    for number in [1, 2]:
        server = fleet.machine()
        done = push(server, maps, hub, *LOSSY)
        assert snapshot(maps) in [snapshot(each.out / "maps") for each in [hub, laptop] if (each.out / "maps").exists()]
        assert signed(done) == [number] == [event["version"] for event in events_in(done.stdout, "pushed")]
        shutil.rmtree(server.folder)
        for each in [hub, laptop]:
            each.wait_for("complete", version=number)
        with (maps / "maps/north.bin").open("r+b") as file:
            file.write(bytes([number]) * 10)
    (published,) = events_in(done.stdout, "published")
    assert published["changed"] == ["maps/north.bin"] and 0 < published["patch_bytes"] < 2000

    places = ["--config", "/dev/null", "--fleet", fleet.file, "--state", laptop.state]
    view = kestrel("fleet", *places, "--expect", "2", "--wait", "--timeout", "60", "--json")
    assert {peer["name"] for peer in events_in(view.stdout)[-1]["peers"]} == {"hub", "laptop"}


def test_it_follows_an_unchanged_publication_however_many_there_have_been(fleet, tmp_path):
    office, names = fleet.machine("office").start(), [f"{number:064}" for number in range(60)]
    old, new = (write_random(tmp_path / name, 100, seed) for seed, name in enumerate(["old", "new"]))
    for name in names * 2:
        office.publish(old, name)
    push(fleet.machine(), new, office, "--allow-shrink", *LOSSY, name=names[-1])
    office.wait_for("complete", name=names[-1], version=2)
    assert not any(event.get("obstacle") for event in office.status())


def test_it_makes_the_checks_of_publish_against_the_fleets_version(fleet, maps, tmp_path):
    source = fleet.source(maps)
    (unchanged,) = events_in(push(fleet.machine(), maps, source).stdout, "published")
    assert (unchanged["version"], unchanged["unchanged"]) == (1, True)
    other = write_random(tmp_path / "other/a", 700_000, seed=9).parent
    assert "would drop most of maps" in push(fleet.machine(), other, source, code=2).stderr
    assert events_in(push(fleet.machine(), other, source, "--dry-run", "--allow-shrink").stdout)[0]["version"] == 2
    assert [event["version"] for event in source.status()] == [1]


def test_a_server_may_keep_its_state_or_run_a_peer(fleet, maps):
    hub, server = fleet.machine().start(), fleet.machine()
    server.publish(maps)
    for number in [1, 2, 3]:
        if number == 3:
            server.start(peers=[hub])
        assert signed(push(server, maps, hub)) == [number]
        assert snapshot(hub.out / "maps") == snapshot(maps)
        write_random(maps / "tool", 5000, seed=10 + number)


def test_out_of_touch_it_signs_nothing(fleet, maps):
    source = fleet.source(maps)
    cut_off = fleet.machine().start(peers=[source])
    cut_off.wait_for("complete")
    source.stop()
    cut_off.stop()
    cut_off.start(peers=[source])
    write_random(maps / "new", 10)
    for contact in [source, cut_off]:
        server = fleet.machine()
        done = push(server, maps, contact, "--timeout", "2", code=1)
        assert "nothing is signed" in done.stderr and not signed(done)
    assert [event["version"] for event in cut_off.status()] == [1]


def test_a_relay_is_no_holder_and_the_next_push_goes_on(fleet, maps):
    relay, server = fleet.machine().start("--relay-only"), fleet.machine()
    done = push(server, maps, relay, "--timeout", "3", code=1)
    assert signed(done) == [1] and "no other machine has said" in done.stderr
    laptop = fleet.machine().start(peers=[relay])
    assert signed(push(server, maps, relay)) == [1]
    assert snapshot(laptop.out / "maps") == snapshot(maps)


def test_wrong_input_changes_nothing(fleet, maps):
    server = fleet.machine()
    push(server, maps / "missing", "127.0.0.1:9", code=2)
    push(server, maps, "127.0.0.1:9", name="no/name", code=2)
    server.fleet = SimpleNamespace(file=fleet.file, key=maps / "missing")
    push(server, maps, "127.0.0.1:9", code=2)
    assert not server.state.exists()


def test_a_setting_of_only_for_the_whole_fleet_keeps_no_check_from_it(fleet, maps, tmp_path):
    source = fleet.source(maps)
    kestrel("set", "only=forms", "--key", fleet.key, *source.places[:6])
    other = write_random(tmp_path / "other/a", 700_000, seed=9).parent
    assert "would drop most of maps" in push(fleet.machine(), other, source, "--timeout", "5", code=2).stderr


def test_a_priority_for_the_same_files_outlasts_its_server(fleet, maps):
    hub = fleet.source(maps, *LOSSY)
    assert signed(push(fleet.machine(), maps, hub, "--priority", 4)) == [1]
    wait_until(lambda: "priority=4" in run_on(hub, "set").stdout, "the setting")


def test_a_second_push_of_an_edited_folder_gives_no_alarm(fleet, tmp_path):
    hub, server = fleet.machine().start(), fleet.machine()
    for seed, machine in enumerate([server, server, fleet.machine()]):
        done = push(machine, write_random(tmp_path / "maps/north", 1000, seed).parent, hub, "--allow-shrink")
        assert "warning" not in done.stderr


def wiped_hub(fleet, maps):
    """And a laptop that is off, and has version 1."""
    hub = fleet.source(maps)
    laptop = fleet.machine().start(peers=[hub])
    laptop.wait_for("complete")
    assert laptop.stop() == hub.stop() == 0
    shutil.rmtree(hub.state)
    shutil.rmtree(hub.out)
    (maps / "notes.txt").write_text("corrected")
    return hub, laptop


def test_it_signs_nothing_until_a_laptop_has_reached_a_wiped_first_contact(fleet, maps):
    hub, laptop = wiped_hub(fleet, maps)
    hub.start()
    for options in [(), ("--number", 41), ("--number", 1)]:
        done = push(fleet.machine(), maps, hub, *options, code=1)
        assert "may have been wiped" in done.stderr and not signed(done)
    laptop.start(peers=[hub])
    hub.wait_for("complete")
    assert signed(push(fleet.machine(), maps, hub)) == [2]


def refused_at_a_wiped_hub(fleet, maps, afresh):
    """A wiped first contact, a build server that has version 1, and a laptop that is off and has version 2."""
    hub, server = fleet.machine().start(), fleet.machine()
    laptop = fleet.machine().start(peers=[hub])
    push(server, maps, hub)
    (maps / "notes.txt").write_text("corrected")
    push(fleet.machine(), maps, hub)
    laptop.wait_for("complete", version=2)
    assert laptop.stop() == hub.stop() == 0
    shutil.rmtree(hub.state)
    shutil.rmtree(hub.out)
    fleet.file.write_text(re.sub(r"Unix time \d+", "Unix time 1700000000", fleet.file.read_text()))
    hub = (fleet.machine() if afresh else hub).start()
    (maps / "notes.txt").write_text("corrected again")
    assert not signed(push(server, maps, hub, code=1))
    return hub, server, laptop


@pytest.mark.parametrize("afresh", [False, True])
def test_a_refused_push_tells_a_wiped_first_contact_nothing(fleet, maps, afresh):
    hub, server, laptop = refused_at_a_wiped_hub(fleet, maps, afresh)
    fleet.machine().start(peers=[hub]).wait_for_log("connected to the fleet")
    for machine in [server, server, fleet.machine()]:
        assert "may have been wiped" in push(machine, maps, hub, code=1).stderr
    assert not hub.events("progress") and not hub.events("complete")
    laptop.start(peers=[hub])
    hub.wait_for("complete", version=2)
    assert wait_until(lambda: try_push(server, maps, hub).events("published"), "the push")[0]["version"] == 3


def test_a_fleet_that_has_lost_every_version_is_begun_again_by_a_peer(fleet, maps):
    hub, _ = wiped_hub(fleet, maps)
    assert "without --push" in push(fleet.machine(), maps, hub.start(), "--number", 1, code=1).stderr
    office = fleet.machine()
    office.publish(maps)
    office.start(peers=[hub])
    hub.wait_for("complete")
    write_random(maps / "new", 10)
    assert signed(push(fleet.machine(), maps, hub)) == [2]


def test_a_blank_fleet_that_is_not_new_is_begun_by_a_number(fleet, maps):
    fleet.file.write_text(re.sub(r"Unix time \d+", "Unix time 1700000000", fleet.file.read_text()))
    hub = fleet.machine().start()
    assert "--number 1" in push(fleet.machine(), maps, hub, code=1).stderr
    assert signed(push(fleet.machine(), maps, hub, "--number", 1)) == [1]
    assert signed(push(fleet.machine(), maps, hub, name="forms")) == [1]


@known_bug("in the hour after init, a push takes a first contact that was installed afresh for that of a new fleet")
def test_a_first_contact_that_was_replaced_at_once_does_not_make_it_sign_a_used_number(fleet, maps):
    wiped_hub(fleet, maps)
    expect(signed(push(fleet.machine(), maps, fleet.machine().start())) != [1], "it signed version 1 again")


def test_nor_does_a_wiped_one_that_has_heard_only_the_peer_beside_it(fleet, maps):
    hub, server, laptop = refused_at_a_wiped_hub(fleet, maps, afresh=False)
    for _ in range(2):  # the second connection does not begin blank
        server.start(peers=[hub])
        wait_until(lambda: versions_on(hub) == {"maps": 1}, "the hub to hear")
        assert "may have been wiped" in push(server, maps, hub, code=1).stderr
        server.stop()
    laptop.start(peers=[hub])
    server.start(peers=[hub]).wait_for("complete", version=2)
    assert signed(push(server, maps, hub)) == [3]


def test_a_wiped_one_remembers_a_laptop_that_has_since_tried_to_push(fleet, maps):
    hub, server, laptop = refused_at_a_wiped_hub(fleet, maps, afresh=False)
    laptop.start(peers=[hub])
    hub.wait_for("complete", version=2)
    laptop.stop()
    assert "may have been wiped" in push(laptop, maps, hub, code=1).stderr
    assert wait_until(lambda: try_push(server, maps, hub).events("published"), "the push")[0]["version"] == 3


@known_bug("a wiped first contact believes a machine that was off for the last version")
def test_nor_one_that_has_heard_only_another_that_is_behind(fleet, maps):
    hub, stale, _ = refused_at_a_wiped_hub(fleet, maps, afresh=False)
    stale.start(peers=[hub])
    wait_until(lambda: versions_on(hub) == {"maps": 1}, "the hub to hear")
    expect(not try_push(fleet.machine(), maps, hub, "--allow-shrink").events("published"), "it signed 2 again")


def test_beside_a_peer_it_signs_nothing_while_the_first_contact_is_cut_off(fleet, maps):
    office, hub, server = fleet.machine().start(), fleet.machine(), fleet.machine()
    server.publish(maps)
    hub.start(peers=[office])
    server.start(peers=[hub])
    hub.wait_for("complete")
    assert server.stop() == hub.stop() == office.stop() == 0
    server.start(peers=[hub.start(peers=[office])])
    write_random(maps / "new", 10)
    assert not signed(push(server, maps, hub, "--timeout", 3, code=1))


def test_it_gives_1_for_a_version_that_loses_while_it_is_handed_over(fleet, maps, tmp_path):
    relay, office = fleet.machine().start("--relay-only"), fleet.machine()
    office.publish(write_tree(tmp_path / "other", seed=2), "maps", "--number", 3)
    job = begin_push(fleet.machine(), maps, relay)
    job.wait_for("published", version=1)
    office.start(peers=[relay])
    assert job.wait_for_exit() == 1 and "maps v1 does not stand" in job.log()


def test_a_metered_machine_is_no_holder_but_of_its_own_trial(fleet, maps):
    relay, server, keys = fleet.machine().start("--relay-only"), fleet.machine(), ["--key", fleet.key]
    phone = fleet.machine("phone").start(peers=[relay])
    run_on(relay, "set", "--machine", "phone", "metered=true", *keys)
    assert "can pass it on" in push(server, maps, relay, "--timeout", 3, code=1).stderr
    phone.wait_for("complete")
    write_random(maps / "new", 10)
    assert signed(push(server, maps, relay, "--to", "phone")) == [2]


def test_a_push_with_a_number_can_be_repeated(fleet, maps):
    relay, server = fleet.machine().start("--relay-only"), fleet.machine()
    holder = fleet.machine().start(peers=[relay])
    push(server, maps, relay)
    holder.stop()
    write_random(maps / "more", 50_000)
    assert signed(push(server, maps, relay, "--number", 41, "--timeout", 2, code=1)) == [41]
    holder.start(peers=[relay])
    assert signed(push(server, maps, relay, "--number", 41)) == [41]
    assert snapshot(holder.out / "maps") == snapshot(maps)
    write_random(maps / "new", 10)
    assert "number 42" in push(server, maps, relay, "--number", 41, code=2).stderr


@pytest.mark.parametrize("undo", [("withdraw", "maps"), ("rollback", "maps", "1")])
def test_it_never_sends_again_the_files_that_were_taken_back(fleet, maps, tmp_path, undo):
    hub, server, build = fleet.source(maps), fleet.machine(), write_tree(tmp_path / "build")
    write_random(build / "bad", 10)
    push(server, build, hub)
    run_on(hub, *undo, "--key", fleet.key)
    for machine in [server, fleet.machine()]:
        assert "these very files were" in push(machine, build, hub, code=2).stderr
    write_random(build / "bad", 10, seed=2)
    assert signed(push(fleet.machine(), build, hub)) == [4]


@pytest.mark.parametrize("before", ["a rollback", "a trial", "growth"])
def test_nor_withdrawn_files_that_the_last_hash_does_not_name(fleet, maps, tmp_path, before):
    build = write_tree(tmp_path / "build")
    write_random(build / "bad", 10)
    if before == "growth":
        for folder, megabytes in [(maps, 60), (build, 100)]:
            (folder / "blank").write_bytes(bytes(megabytes * 10**6))
    hub = fleet.source(maps)
    push(fleet.machine(), build, hub)
    if before == "a rollback":
        run_on(hub, "rollback", "maps", "1", "--key", fleet.key)
    if before == "a trial":
        hub.publish(maps, "maps", "--to", "tester")
    run_on(hub, "withdraw", "maps", "--key", fleet.key)
    assert "these very files were withdrawn" in push(fleet.machine(), build, hub, code=2).stderr


def test_nor_those_of_the_build_before_the_last(fleet, maps, tmp_path):
    hub, build = fleet.source(maps), write_tree(tmp_path / "build")
    write_random(build / "new", 10)
    push(fleet.machine(), build, hub)
    run_on(hub, "withdraw", "maps")
    assert "these very files were withdrawn" in push(fleet.machine(), build, hub, code=2).stderr
    assert "these very files were withdrawn" in push(fleet.machine(), maps, hub, code=2).stderr


def test_a_rollback_takes_back_every_build_since_its_own_and_none_before(fleet, maps, tmp_path):
    hub, builds = fleet.source(maps), [write_tree(tmp_path / f"build{number}") for number in range(3)]
    for seed, build in enumerate(builds):
        write_random(build / "new", 10, seed)
        hub.publish(build, "maps", *["--to", "tester"] * (seed > 0))
    run_on(hub, "rollback", "maps", "2", "--key", fleet.key)
    for build in builds[1:]:
        assert "these very files were rolled back" in push(fleet.machine(), build, hub, code=2).stderr
    assert signed(push(fleet.machine(), maps, hub)) == [6]


def test_after_a_version_that_nobody_holds_it_checks_against_the_one_that_machines_keep(fleet, maps, tmp_path):
    hub, build = fleet.source(maps), write_tree(tmp_path / "build")
    job = fleet.machine().start(peers=[hub])
    job.wait_for("complete")
    kestrel("pause", "--config", "/dev/null", "--state", job.state)
    write_random(build / "new", 10)
    job.publish(build)
    wait_until(lambda: versions_on(hub) == {"maps": 2}, "the hub to hear")
    job.stop()
    server, wrong = fleet.machine(), write_random(tmp_path / "wrong/video", 700_000, seed=9).parent
    write_random(build / "new", 10, seed=2)
    wait_until(lambda: "would drop most" in try_push(server, wrong, hub, "--timeout", 3).log(), "the check")
    assert signed(push(server, build, hub, "--timeout", 5)) == [3]


def test_a_version_that_has_overruled_another_is_handed_over_before_it_gives_1(fleet, maps, tmp_path):
    hub, server, office, laptop = fleet.machine().start(), fleet.machine(), fleet.machine(), fleet.machine()
    office.publish(write_tree(tmp_path / "other", seed=2), "maps")
    laptop.start(peers=[office.start()]).wait_for("complete")
    assert laptop.stop() == office.stop() == 0
    push(server, maps, hub)
    write_random(maps / "new", 500_000, seed=9)
    job = begin_push(server, maps, hub, "--up", "1mbit")
    job.wait_for("published", version=2)
    laptop.start(peers=[hub])
    assert job.wait_for_exit() == 1 and "has overruled" in job.log()
    hub.wait_for("complete", version=2)


def test_it_publishes_a_bundle_that_a_keys_replacement_has_dropped(fleet, maps, tmp_path):
    hub, key = fleet.source(maps), tmp_path / "new.key"
    run_on(hub, "key", "replace", key, "--drop", "maps")
    write_random(maps / "new", 10)
    push(enrol(fleet, "server", key=key), maps, hub)
    assert snapshot(hub.out / "maps") == snapshot(maps)


@pytest.mark.parametrize("was_withdrawn", [False, True])
def test_after_a_drop_its_version_wins_over_those_that_stay_valid(fleet, maps, tmp_path, was_withdrawn):
    hub, key = fleet.source(maps), tmp_path / "new.key"
    if was_withdrawn:
        run_on(hub, "withdraw", "maps")
        hub.publish(maps)
    honest = 3 if was_withdrawn else 1
    laptop = fleet.machine().start(peers=[hub])
    laptop.wait_for("complete", version=honest)
    laptop.stop()
    push(fleet.machine(), write_tree(tmp_path / "stolen", seed=2), hub)
    run_on(hub, "key", "replace", key, "--drop", "maps")
    write_random(maps / "new", 10)
    assert signed(push(enrol(fleet, "server", key=key), maps, hub)) == [honest + 2]
    laptop.start(peers=[hub]).wait_for("complete", version=honest + 2)
    assert signed(push(enrol(fleet, "other", key=key), maps, hub, name="forms")) == [1]


def test_after_a_drop_it_works_though_a_laptop_has_brought_back_a_version_that_stays_valid(fleet, maps, tmp_path):
    hub, key = fleet.source(maps), tmp_path / "new.key"
    laptop = fleet.machine().start(peers=[hub])
    laptop.wait_for("complete", version=1)
    laptop.stop()
    push(fleet.machine(), write_tree(tmp_path / "stolen", seed=2), hub)
    run_on(hub, "key", "replace", key, "--drop", "maps")
    laptop.start(peers=[hub]).wait_for("trust", replaced=1)
    server = enrol(fleet, "server", key=key)
    server.start(peers=[laptop]).wait_for("complete", version=1)  # as a push may, before its first contact answers
    server.stop()
    write_random(maps / "new", 10)
    assert signed(push(server, maps, hub, "--timeout", 20)) == [3]
    laptop.wait_for("complete", version=3)


def test_it_works_from_a_server_whose_trial_has_been_dropped(fleet, maps, tmp_path):
    hub, server, key = fleet.source(maps), fleet.machine("server"), tmp_path / "new.key"
    tester = fleet.machine("tester").start(peers=[hub])
    push(server, write_tree(tmp_path / "trial", seed=2), hub, "--to", "tester")
    run_on(hub, "key", "replace", key, "--drop", "maps")
    server.fleet = SimpleNamespace(file=fleet.file, key=key)
    write_random(maps / "new", 10)
    assert signed(push(server, maps, hub, "--timeout", 20)) == [3]
    tester.wait_for("complete", version=3)


def test_after_an_earlier_releases_replacement_a_bundle_with_no_known_version_needs_a_number(maps):
    with fleet_at_home() as (fleet, office, _):
        restore(STATES / "0.4.0+ea5b9df9-history.tar.gz")
        office.start()
        assert "Give a --number" in push(fleet.machine(), maps, office, name="new", code=2).stderr
        assert signed(push(fleet.machine(), maps, office, "--number", 1, name="new")) == [1]


def test_it_works_once_a_trial_has_ended_that_the_first_contact_had_at_its_start(fleet, maps, tmp_path):
    hub = fleet.machine()
    hub.publish(maps)
    hub.publish(write_tree(tmp_path / "trial", seed=2), "maps", "--to", "laptop")
    hub.start().wait_for("complete", version=2)
    run_on(hub, "promote", "maps")
    assert signed(push(fleet.machine(), maps, hub, "--timeout", 15, name="forms")) == [1]


def test_it_makes_a_patch_after_another_servers_trial(fleet, maps, tmp_path):
    hub, build = fleet.source(maps), write_tree(tmp_path / "build")
    with (build / "maps/north.bin").open("r+b") as file:
        file.write(bytes(10))
    push(fleet.machine(), build, hub, "--to", hub.folder.name)
    (published,) = events_in(push(fleet.machine(), build, hub).stdout, "published")
    assert 0 < published["patch_bytes"] < 2000


def test_it_takes_only_the_networks_limits_from_the_configuration_and_shows_no_secret(fleet, maps, tmp_path):
    hub, server, config = fleet.source(maps), fleet.machine(), tmp_path / "kestrel.toml"
    ran, out = tmp_path / "ran", tmp_path / "out"
    config.write_text(
        f'name = "builder"\nproxy = "http://nurse:hidden@127.0.0.1:9"\nonly = ["forms"]\nout = "{out}"\n'
        f'on-complete = "touch {ran}"\nexit-when-complete = true\n'
    )
    write_random(maps / "new", 10)
    relay = fleet.machine().start("--relay-only")
    job = begin_push(server, maps, relay, name="other", config=config)
    job.wait_for("published")
    children = Path(f"/proc/{job.process.pid}/task/{job.process.pid}/children").read_text().split()
    assert children and all("hidden" not in Path(f"/proc/{child}/cmdline").read_text() for child in children)
    fleet.machine().start(peers=[relay])
    assert job.wait_for_exit() == 0
    push(server, maps, hub, config=config)
    assert not ran.exists() and not out.exists()
    assert "Would revoke builder" in run_on(hub, "revoke", "builder", "--dry-run").stdout


def test_it_leaves_the_machines_choice_of_bundles_alone(fleet, maps, tmp_path):
    hub = fleet.source(maps)
    hub.publish(write_tree(tmp_path / "forms", seed=2), "forms")
    office = fleet.machine().start(peers=[hub])
    for name in ["maps", "forms"]:
        office.wait_for("complete", name=name)
    office.stop()
    push(office, maps, hub, "--dry-run")
    (office.out / "forms/notes.txt").unlink()
    office.verify(code=1)


@pytest.mark.parametrize("out", ["out", "state/bundles"])
def test_it_leaves_the_output_folder_of_a_stopped_peer_alone(fleet, maps, tmp_path, out):
    hub, build, office = fleet.source(maps), write_tree(tmp_path / "build"), fleet.machine()
    office.out = office.folder / out
    office.start(peers=[hub]).wait_for("complete")
    office.stop()
    before = snapshot(office.out / "maps")
    write_random(maps / "new", 10)
    hub.publish(maps)
    push(office, maps, hub, "--dry-run")
    assert signed(done := push(office, maps, hub)) == [2] and "not confirmed" not in done.stderr
    assert snapshot(office.out / "maps") == before

    write_random(maps / "new", 10, seed=2)
    hub.publish(maps)
    with (build / "maps/north.bin").open("r+b") as file:
        file.write(bytes(10))
    (published,) = events_in((done := push(office, build, hub)).stdout, "published")
    assert published["version"] == 4 and 0 < published["patch_bytes"] < 2000 and "not confirmed" not in done.stderr
    assert signed(push(office, build, hub)) == [4]
    assert snapshot(office.out / "maps") == before
    office.start(peers=[hub]).wait_for("complete", version=4)
    assert snapshot(office.out / "maps") == snapshot(build)
    run_on(office, "rollback", "maps", "--key", fleet.key)
    hub.wait_for("complete", version=5)
    assert snapshot(hub.out / "maps") == snapshot(maps)


def test_also_after_a_withdrawal_that_it_has_missed(fleet, maps, tmp_path):
    hub, build = fleet.source(maps), write_tree(tmp_path / "build", seed=2)
    office = fleet.machine().start(peers=[hub])
    office.wait_for("complete")
    office.stop()
    run_on(hub, "withdraw", "maps")
    assert signed(push(office, build, hub)) == [3]
    assert snapshot(office.out / "maps") == snapshot(maps)
    office.start(peers=[hub]).wait_for("complete", version=3)
    assert snapshot(office.out / "maps") == snapshot(build)
    withdrawn = (maps / "maps/north.bin").read_bytes()
    wait_until(lambda: all(it.read_bytes() != withdrawn for it in office.out.rglob("north.bin")))


def test_pushes_on_one_state_folder_take_turns_and_each_makes_its_checks(fleet, maps, tmp_path, barrier):
    hub, server = fleet.source(maps), fleet.machine()
    wrong = write_random(tmp_path / "wrong/video", 700_000, seed=9).parent
    with barrier.before("flock", server.state / "publisher/forms.lock") as signing:
        first = begin_push(server, maps, hub, name="forms", env=barrier.env())
        signing.wait()
        second = begin_push(server, wrong, hub)
        second.wait_for_log("Waiting for another push")
    assert (first.wait_for_exit(), second.wait_for_exit()) == (0, 2)
    assert "would drop most of maps" in second.log()


def test_beside_a_peer_that_leaves_the_bundle_out_it_signs_nothing_unchecked(fleet, maps, tmp_path):
    hub = fleet.source(maps)
    server = fleet.machine().start("--only", "forms", peers=[hub])
    wrong = write_random(tmp_path / "wrong/video", 700_000, seed=9).parent
    assert "cannot be checked against maps v1" in push(server, wrong, hub, code=1).stderr
    assert signed(push(server, wrong, hub, "--allow-shrink")) == [2]


def test_a_state_folder_that_has_moved_leaves_nothing_at_its_old_place(fleet, maps, tmp_path):
    hub, earlier, later = fleet.source(maps), fleet.machine(), fleet.machine()
    build = write_tree(tmp_path / "build")
    write_random(build / "tool", 5000, seed=8)
    push(earlier, build, hub)
    earlier.state.rename(later.state)
    write_random(build / "tool", 5000, seed=9)
    assert signed(push(later, build, hub)) == [3] and not earlier.state.exists()


def test_a_server_that_waits_is_shown_and_told_and_is_no_member_to_count_afterwards(fleet, maps, tmp_path):
    hub, server, config = fleet.source(maps), enrol(fleet, "server"), tmp_path / "kestrel.toml"
    config.write_text('name = "builder"\n')
    run_on(hub, "revoke", "ab" * 32)
    done = push(server, maps, hub, "--timeout", 3, code=1, config=config)
    assert "nothing is signed, since this machine is waiting to be admitted" in done.stderr
    assert [row["name"] for row in event_of(hub, "fleet", "--expect", 1, "--wait")["waiting"]] == ["builder"]
    run_on(hub, "admit", "builder")
    assert len(event_of(hub, "fleet", "--expect", 1, "--wait")["peers"]) == 1


def test_root_pushes_from_the_services_state_folder_with_a_fleet_file_of_its_own(site):  # noqa: F811
    site.fleet.file.chmod(0o600)
    assert signed(push(site.peer, write_tree(site.files), site.source)) == [1]


@pytest.mark.parametrize("restarts", [False, True])
def test_it_works_at_a_relay_box_once_every_version_has_been_dropped(fleet, maps, tmp_path, restarts):
    hub, key = fleet.machine().start("--relay-only"), tmp_path / "new.key"
    laptop = fleet.machine().start(peers=[hub])
    push(fleet.machine(), maps, hub)
    run_on(laptop, "key", "replace", key, "--drop", "maps", "--peer", hub.address)
    hub.wait_for("trust", replaced=1)
    traces = Path(os.environ["XDG_STATE_HOME"])
    wait_until(lambda: any(b"dropped" in it.read_bytes() for it in traces.glob("*-used/*") if not it.suffix))
    fleet.file.write_text(re.sub(r"Unix time \d+", "Unix time 1700000000", fleet.file.read_text()))
    if restarts:
        hub.stop()
        hub.start("--relay-only", listen=hub.address)
        laptop.stop()
        laptop.start(peers=[hub])
    assert signed(push(enrol(fleet, "server", key=key), maps, hub)) == [2]


def test_it_waits_for_as_long_as_the_fleets_past_keeps_coming(fleet, maps, tmp_path):
    hub = fleet.machine("hub")
    day = write_random(tmp_path / "day", 100)
    for number in range(120):
        hub.publish(day, name=f"day-{number}")
    hub.start()
    assert signed(push(fleet.machine(), maps, hub, "--link-rtt", "500", "--timeout", "10s")) == [1]
