"""`publish --push` is all that a build server needs, and it can be discarded when that gives 0."""

import shutil

import pytest
from harness import events_in, expect, kestrel, known_bug, snapshot, wait_until, write_random, write_tree
from operating import gives_a_go, id_of, run_on

LOSSY = ("--link-loss", "30", "--link-rtt", "20")


def push(server, path, contact, *options, code=0, name="maps"):
    places = ["--config", "/dev/null", "--fleet", server.fleet.file, "--state", server.state, "--listen", "127.0.0.1:0"]
    peer = getattr(contact, "address", contact)
    return kestrel("publish", path, "--name", name, "--push", *places, "--peer", peer, "--json", *options, code=code)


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
    push(server, maps, "127.0.0.1:9", "--key", maps / "missing", code=2)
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


@pytest.mark.parametrize("number", [1, 5])
def test_a_push_to_a_wiped_first_contact_warns_and_gets_no_go_until_it_is_repeated(fleet, maps, number):
    hub = fleet.machine("hub")
    hub.publish(maps, "maps", "--number", number)
    laptop = fleet.machine().start(peers=[hub.start()])
    laptop.wait_for("complete")
    assert laptop.stop() == hub.stop() == 0
    for folder in (hub.state, hub.out):
        shutil.rmtree(folder)
    (maps / "notes.txt").write_text("corrected")
    assert "no machine in reach knows maps" in push(fleet.machine(), maps, hub.start()).stderr
    laptop.start(peers=[hub])
    wait_until(lambda: snapshot(laptop.out / "maps") == snapshot(hub.out / "maps"), "one of the two to win")
    if snapshot(hub.out / "maps") != snapshot(maps):
        assert not gives_a_go(hub, "--expect", 2, "--wait", "--timeout", 3)
        assert signed(push(fleet.machine(), maps, hub)) == [number + 1]
    wait_until(lambda: snapshot(laptop.out / "maps") == snapshot(maps), "the correction")


@known_bug("a push takes a fleet whose only first contact was wiped for a blank one")
def test_a_wiped_first_contact_does_not_make_it_sign_a_used_number(fleet, maps):
    hub = fleet.source(maps)
    laptop = fleet.machine().start(peers=[hub])
    laptop.wait_for("complete")
    assert laptop.stop() == hub.stop() == 0
    shutil.rmtree(hub.state)
    shutil.rmtree(hub.out)
    (maps / "notes.txt").write_text("corrected")
    expect(signed(push(fleet.machine(), maps, hub.start())) != [1], "it signed version 1 again")


def test_revoke_says_that_a_machine_with_no_name_may_be_a_build_server(fleet, maps):
    hub, server = fleet.machine().start(), fleet.machine()
    push(server, maps, hub)
    said = run_on(hub, "revoke", "ab" * 32, "--dry-run").stdout
    assert id_of(server)[:8] in said and "may be a build server" in said
