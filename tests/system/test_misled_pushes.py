"""A push gives 0 only for a version that the fleet will take, and never undoes a withdrawal."""

import re

import pytest
from harness import expect, known_bug, write_random, write_tree
from operating import enrol, run_on
from stored_state import HOME, STATES, fleet_at_home, restore
from test_push import maps, push, signed, try_push, wiped_hub  # noqa: F401

# ruff: noqa: F811


@known_bug("with --number 1, a push takes a first contact that was installed afresh for that of a new fleet")
def test_a_number_does_not_make_it_sign_one_that_is_used(fleet, maps):
    wiped_hub(fleet, maps)
    fleet.file.write_text(re.sub(r"Unix time \d+", "Unix time 1700000000", fleet.file.read_text()))
    hub = fleet.machine().start()
    assert "--number 1" in push(fleet.machine(), maps, hub, code=1).stderr
    job = try_push(fleet.machine(), maps, hub, "--number", 1)
    expect(job.process.returncode != 0, "it gave 0 for another version 1")


@pytest.mark.parametrize("later", [9, pytest.param(32, marks=known_bug("a withdrawal names only the last 32 builds"))])
def test_it_does_not_bring_back_a_build_from_long_before_a_withdrawal(fleet, tmp_path, later):
    office = fleet.machine()
    builds = [write_random(tmp_path / f"{number}/maps", 1000, number) for number in range(1 + later)]
    for build in builds:
        office.publish(build)
    run_on(office, "withdraw", "maps")
    office.start().wait_for("withdrawn")
    assert "these very files were withdrawn" in push(fleet.machine(), builds[1], office, code=2).stderr
    expect("these very files" in try_push(fleet.machine(), builds[0], office).log(), "the files are out again")


@known_bug("only the withdrawal names the withdrawn files, and a later version replaces it")
def test_nor_one_that_was_withdrawn_before_a_later_version(fleet, maps, tmp_path):
    office = fleet.source(maps)
    run_on(office, "withdraw", "maps")
    assert "these very files were withdrawn" in push(fleet.machine(), maps, office, code=2).stderr
    push(fleet.machine(), write_tree(tmp_path / "later", seed=2), office)
    expect(not try_push(fleet.machine(), maps, office).events("published"), "the files are out again")


@known_bug("only a dropped head names the files that were withdrawn before it")
def test_nor_one_that_was_withdrawn_before_a_dropped_version(fleet, maps, tmp_path):
    office, key = fleet.source(maps), tmp_path / "new.key"
    run_on(office, "withdraw", "maps")
    assert "these very files were withdrawn" in push(fleet.machine(), maps, office, code=2).stderr
    push(fleet.machine(), write_tree(tmp_path / "stolen", seed=2), office)
    run_on(office, "key", "replace", key, "--drop", "maps")
    office.wait_for_log("is untrusted")
    expect(not try_push(enrol(fleet, "server", key=key), maps, office).events("published"), "the files are out again")


@pytest.mark.parametrize("undo", [("withdraw", "maps"), ("rollback", "maps", "2")])
@pytest.mark.parametrize(("first", "again"), [([], ["--no-compress"]), (["--no-compress"], [])])
def test_nor_the_very_files_if_they_are_packed_otherwise(fleet, tmp_path, undo, first, again):
    office, builds = fleet.machine(), [write_tree(tmp_path / f"build{number}") for number in range(3)]
    for number, build in enumerate(builds):
        (build / "text").write_text(f"{number} packs well\n" * 10_000)
        office.publish(build, "maps", *first)
    run_on(office, *undo)
    office.start()
    assert "these very files were" in push(fleet.machine(), builds[2], office, *again, code=2).stderr
    (builds[2] / "text").rename(builds[2] / "text2")
    assert signed(push(fleet.machine(), builds[2], office, *again)) == [5]


@pytest.mark.parametrize("withdrawals", [1, 2])
def test_nor_those_that_an_earlier_release_has_hashed_otherwise(withdrawals):
    with fleet_at_home() as (fleet, office, _):
        restore(STATES / "0.3.1+5a6e004d.tar.gz")
        for number in range(withdrawals):
            run_on(office, "withdraw", "finished", "--number", 5 + number)
        office.start()
        done = push(fleet.machine(), HOME / "files/finished", office, name="finished", code=2)
        assert "these very files were withdrawn" in done.stderr
