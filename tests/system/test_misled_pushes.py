"""A push gives 0 only for a version that the fleet will take, and never undoes a withdrawal."""

import re

from harness import expect, known_bug, write_random
from operating import run_on
from test_push import maps, push, try_push, wiped_hub  # noqa: F401

# ruff: noqa: F811


@known_bug("with --number 1, a push takes a first contact that was installed afresh for that of a new fleet")
def test_a_number_does_not_make_it_sign_one_that_is_used(fleet, maps):
    wiped_hub(fleet, maps)
    fleet.file.write_text(re.sub(r"Unix time \d+", "Unix time 1700000000", fleet.file.read_text()))
    hub = fleet.machine().start()
    assert "--number 1" in push(fleet.machine(), maps, hub, code=1).stderr
    job = try_push(fleet.machine(), maps, hub, "--number", 1)
    expect(job.process.returncode != 0, "it gave 0 for another version 1")


@known_bug("a withdrawal names only the last eight builds")
def test_it_does_not_bring_back_a_build_from_long_before_a_withdrawal(fleet, tmp_path):
    office = fleet.machine()
    builds = [write_random(tmp_path / f"{number}/maps", 1000, number) for number in range(10)]
    for build in builds:
        office.publish(build)
    run_on(office, "withdraw", "maps")
    office.start().wait_for("withdrawn")
    assert "these very files were withdrawn" in push(fleet.machine(), builds[-1], office, code=2).stderr
    expect(not try_push(fleet.machine(), builds[0], office).events("published"), "the files are out again")


@known_bug("a withdrawal names its files by a hash that depends on their packing")
def test_nor_the_very_files_if_they_are_packed_otherwise(fleet, maps):
    office = fleet.source(maps)
    run_on(office, "withdraw", "maps")
    assert "these very files were withdrawn" in push(fleet.machine(), maps, office, code=2).stderr
    expect(not try_push(fleet.machine(), maps, office, "--no-compress").events("published"), "they are out again")
