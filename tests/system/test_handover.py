"""Exit 0 of `run --exit-when-complete` means that switching the machine off strands nothing that it published."""

import shutil

from harness import snapshot, write_random
from operating import publish, run_on


def leaves(machine, *options, peers=()):
    return machine.start("--exit-when-complete", *options, peers=peers).wait_for_exit()


def build_server(fleet):
    """Headquarters, and a second publisher that has caught up with it."""
    office = fleet.machine("office")
    publish(office, 1)
    publish(office, 2, name="notes")
    builder = fleet.machine("builder")
    assert leaves(builder, peers=[office.start()]) == 0
    return office, builder


def test_a_build_server_stays_until_another_machine_has_its_version(fleet, tmp_path):
    office, builder = build_server(fleet)
    maps = write_random(tmp_path / "maps", 3_000_000)
    builder.publish(maps, "maps", "--allow-shrink")
    assert leaves(builder, "--up", "4mbit", peers=[office]) == 0
    shutil.rmtree(builder.state)
    office.kill()
    office.verify()
    assert snapshot(office.out / "maps") == snapshot(maps)


def test_and_until_one_has_carried_out_its_withdrawal(fleet):
    office, builder = build_server(fleet)
    run_on(builder, "withdraw", "maps")
    assert leaves(builder, peers=[office]) == 0
    office.kill()
    assert [(it["version"], it["withdrawn"], it["complete"]) for it in office.status() if it["name"] == "maps"] == [
        (2, True, True)
    ]


def test_a_publisher_that_finds_nobody_gives_1(fleet):
    office = fleet.machine()
    publish(office, 1)
    assert leaves(office) == 1
    assert "maps v1" in office.log()


def test_a_relay_that_stores_nothing_does_not_count_but_a_laptop_behind_it_does(fleet):
    office, relay = fleet.machine(), fleet.machine().start("--relay-only")
    maps = publish(office, 1)
    assert leaves(office, peers=[relay]) == 1
    laptop = fleet.machine().start(peers=[relay])
    assert leaves(office, peers=[relay]) == 0
    assert snapshot(laptop.out / "maps") == snapshot(maps)


def test_nor_does_it_for_a_withdrawal(fleet):
    office, relay, laptop = fleet.machine(), fleet.machine().start("--relay-only"), fleet.machine()
    for name in ("maps", "notes"):
        publish(office, 1, name=name)
    laptop.start("--only", "notes", peers=[relay])
    run_on(office, "withdraw", "maps")
    assert leaves(office, peers=[relay]) == 1
    assert "maps v2" in office.log()


def test_a_publisher_of_more_bundles_than_a_card_has_room_for_leaves_too(fleet):
    office = fleet.machine()
    for number in range(60):
        publish(office, number, name=f"maps-{number}")
    publish(office, 60, "--to", "tester", name="maps-59")
    office.start("--exit-when-complete")
    laptops = [fleet.machine(name).start(peers=[office]) for name in ("tester", "other")]
    assert office.wait_for_exit() == 0
    assert len({event["name"] for laptop in laptops for event in laptop.events("complete")}) == 60


def test_a_trial_needs_one_of_its_own_machines(fleet):
    office, builder = build_server(fleet)
    trial = publish(builder, 3, "--to", "tester")
    assert leaves(builder, peers=[office]) == 1
    tester = fleet.machine("tester").start(peers=[office])
    assert leaves(builder, peers=[office]) == 0
    assert snapshot(tester.out / "maps") == snapshot(trial)


def test_both_ends_may_leave_when_they_are_complete(fleet):
    office = fleet.machine()
    publish(office, 1)
    office.start("--exit-when-complete")
    assert leaves(fleet.machine(), peers=[office]) == 0
    assert office.wait_for_exit() == 0
