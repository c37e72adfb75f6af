"""A seed that has a withdrawn bundle's files prevents a go, and no other does."""

import shutil

import pytest
from harness import expect, kestrel, wait_until, write_random, write_tree
from operating import run_on


def problem_after_withdrawal(laptop):
    def find():
        return next((it.get("problem") for it in laptop.status() if it.get("name") == "maps"), None) or ""

    wait_until(lambda: laptop.events("withdrawn") or "Delete them" in find(), "the withdrawal to end, or be held up")
    return find()


@pytest.mark.parametrize("size", [1000, 700_000])
def test_a_seed_that_lacks_one_file_is_named(fleet, tmp_path, size):
    seed = write_tree(tmp_path / "seed")
    write_random(write_tree(tmp_path / "v1") / "more", size, 9)
    source, laptop = fleet.source(tmp_path / "v1"), fleet.machine()
    laptop.start("--seed-from", seed, peers=[source]).wait_for("complete")
    run_on(source, "withdraw", "maps")
    expect(str(seed) in problem_after_withdrawal(laptop), "withdrawn files stay in a seed that nothing names")


def test_a_seed_is_named_if_its_machine_first_starts_after_the_withdrawal(fleet, tmp_path):
    source, laptop = fleet.source(write_tree(tmp_path / "v1")), fleet.machine()
    seed = write_tree(tmp_path / "seed")
    run_on(source, "withdraw", "maps")
    laptop.start("--seed-from", seed, peers=[source])
    expect(str(seed) in problem_after_withdrawal(laptop), "withdrawn files stay in a seed that nothing names")


@pytest.mark.parametrize("is_later", [False, True])
def test_also_if_the_bundle_has_been_published_again_unless_it_is_that_version(fleet, tmp_path, is_later):
    write_random(write_tree(tmp_path / "v1") / "secret", 100, 9)
    source, laptop = fleet.source(tmp_path / "v1"), fleet.machine()
    run_on(source, "withdraw", "maps")
    source.publish(write_tree(tmp_path / "v3"))
    seed = shutil.copytree(tmp_path / ("v3" if is_later else "v1"), tmp_path / "seed", symlinks=True)
    laptop.start("--seed-from", seed, peers=[source]).wait_for("complete", version=3)
    laptop.verify(code=0 if is_later else 1)


def test_an_outdated_seed_of_another_bundle_is_not_named(fleet, tmp_path):
    source, laptop = fleet.source(write_tree(tmp_path / "v1")), fleet.machine()
    source.publish(write_random(tmp_path / "disk.img", 100_000, 1), "image")
    run_on(source, "withdraw", "maps")
    seed = write_random(tmp_path / "old.img", 90_000, 2)
    kestrel(*laptop.command("--seed-from", seed, "--exit-when-complete", peers=[source])[1:])


def test_the_seed_of_another_bundle_with_a_file_of_the_same_name_and_size_is_not_named(fleet, tmp_path):
    write_random(tmp_path / "v1/disk.img", 100_000, 1)
    write_random(tmp_path / "v1/maps.txt", 10)
    seed = write_random(tmp_path / "seed/disk.img", 100_000, 2).parent
    source, laptop = fleet.source(tmp_path / "v1"), fleet.machine()
    source.publish(shutil.copytree(seed, tmp_path / "other"), "atlas")
    laptop.start("--seed-from", seed, peers=[source]).wait_for("complete", name="maps")
    assert laptop.wait_for("complete", name="atlas")["path"] == str(seed)
    run_on(source, "withdraw", "maps")
    assert not problem_after_withdrawal(laptop)


def test_the_seed_of_two_bundles_is_named_once_both_are_withdrawn(fleet, tmp_path):
    source, laptop = fleet.source(write_tree(tmp_path / "v1")), fleet.machine()
    source.publish(write_tree(tmp_path / "renamed"), "atlas")
    seed = write_tree(tmp_path / "seed")
    laptop.start("--seed-from", seed, peers=[source])
    for name in ("maps", "atlas"):
        assert laptop.wait_for("complete", name=name)["path"] == str(seed)
    run_on(source, "withdraw", "maps")
    laptop.wait_for("withdrawn", name="maps")
    run_on(source, "withdraw", "atlas")
    wait_until(lambda: any(str(seed) in (it.get("problem") or "") for it in laptop.status()), "the seed to be named")
    laptop.verify(code=1)


def test_nor_is_the_folder_that_another_bundle_was_published_from(fleet, tmp_path):
    forms = write_random(tmp_path / "forms/intake", 1000).parent
    office = fleet.machine()
    office.publish(write_tree(tmp_path / "v1"))
    office.publish(forms, "forms")
    run_on(office, "withdraw", "maps")
    office.start("--seed-from", forms).wait_for("withdrawn")
    office.verify()
