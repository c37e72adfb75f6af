"""After a withdrawal, files that the peer did not install prevent a go if they are that bundle's, and only then."""

import shutil

import pytest
from harness import expect, kestrel, known_bug, wait_until, write_random, write_tree
from operating import gives_a_go, run_on
from test_hung_share import share, with_share  # noqa: F401
from test_withdrawn_seeds import problem_after_withdrawal

# ruff: noqa: F811

BOTH = ("--expect", 2, "--wait", "--timeout", 60)


@pytest.fixture
def office(fleet, tmp_path):
    machine = fleet.source(write_tree(tmp_path / "v1"))
    machine.publish(write_random(tmp_path / "orders", 100), "orders")  # with no bundle left there is never a go
    return machine


def has_a_go(office, laptop):
    laptop.wait_for("complete", name="orders")
    return not problem_after_withdrawal(laptop) and gives_a_go(office, *BOTH)


def test_an_export_that_is_a_seed_prevents_a_go(fleet, office, tmp_path):
    kestrel("export", tmp_path / "stick", *office.places[:6])
    [export] = tmp_path.glob("stick/maps-v1*")
    laptop = fleet.machine().start("--seed-from", export, peers=[office])
    laptop.wait_for("complete", name="maps")
    run_on(office, "withdraw", "maps")
    wait_until(lambda: laptop.events("withdrawn") or str(export) in str(laptop.status()), "the withdrawal")
    assert not laptop.events("withdrawn")
    shutil.rmtree(export)
    assert gives_a_go(office, *BOTH)


def test_an_export_of_another_bundle_prevents_none(fleet, office, tmp_path):
    kestrel("export", tmp_path / "stick", *office.places[:6])
    [export] = tmp_path.glob("stick/orders-v1*")
    laptop = fleet.machine().start("--seed-from", export, peers=[office])
    laptop.wait_for("complete", name="maps")
    run_on(office, "withdraw", "maps")
    assert has_a_go(office, laptop)


def test_a_seed_that_hangs_at_the_start_is_named(fleet, share, tmp_path):
    office, seed = fleet.source(write_tree(tmp_path / "v1")), write_tree(share / "maps")
    run_on(office, "withdraw", "maps")
    share.with_suffix(".away").touch()
    laptop = fleet.machine().start("--seed-from", seed, peers=[office], env=with_share(share))
    wait_until(lambda: laptop.events("withdrawn") or f'{seed}" did not' in str(laptop.status()), "the withdrawal")
    assert not laptop.events("withdrawn")
    laptop.stop()
    laptop.start(peers=[office]).wait_for("withdrawn")


@known_bug("after a withdrawal, a seed that is like no bundle is taken for the withdrawn one")
def test_a_seed_with_other_files_prevents_no_go(fleet, office, tmp_path):
    seed = write_random(tmp_path / "seed/holiday", 1234, 9).parent
    laptop = fleet.machine().start("--seed-from", seed, peers=[office])
    laptop.wait_for("complete", name="maps")
    run_on(office, "withdraw", "maps")
    expect(has_a_go(office, laptop), "the user is told to delete the seed")


@known_bug("a seed of one file is taken for every withdrawn bundle of one file")
def test_nor_does_an_outdated_seed_of_another_bundle_of_one_file(fleet, tmp_path):
    office = fleet.source(write_random(tmp_path / "maps", 5000, 1))
    office.publish(write_random(tmp_path / "orders", 20_000, 2), "orders")
    seed = write_random(tmp_path / "old-orders", 19_000, 2)
    laptop = fleet.machine().start("--seed-from", seed, peers=[office])
    laptop.wait_for("complete", name="maps")
    run_on(office, "withdraw", "maps")
    expect(has_a_go(office, laptop), "the user is told to delete the seed")


@known_bug("a user's own folder with the name of a withdrawn bundle prevents a go")
def test_nor_does_a_users_own_folder_of_that_name(fleet, office):
    run_on(office, "withdraw", "maps")
    laptop = fleet.machine()
    write_random(laptop.out / "maps/holiday", 1234, 9)
    expect(has_a_go(office, laptop.start(peers=[office])), "the user is told to delete the folder")
