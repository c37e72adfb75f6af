"""Files that no record gives a version prevent a go if they may be withdrawn ones, and only then."""

import shutil

import pytest
from harness import expect, known_bug, wait_until, write_random
from operating import gives_a_go, publish
from work import withdraw


def publish_tree(office, number, file):
    tree = write_random(office.folder / f"v{number}" / file, 1000, number).parent
    office.publish(tree)
    office.wait_for("complete", name="maps", version=number)
    return tree


def is_go(office):
    return gives_a_go(office, "--expect", "2")


def named(laptop):
    return " ".join(event.get(field) or "" for event in laptop.status() for field in ("obstacle", "problem"))


@pytest.fixture
def office(fleet):
    machine = fleet.machine("office").start()
    publish_tree(machine, 1, "secret")
    return machine


def test_what_was_set_aside_after_the_withdrawal_does_not(fleet, office):
    withdraw(office)
    publish_tree(office, 3, "corrected")
    laptop = fleet.machine("laptop")
    laptop.start(peers=[office]).wait_for("complete", version=3)
    laptop.stop()
    write_random(laptop.out / "_aside/maps-1/notes", 500)
    publish_tree(office, 4, "corrected")
    laptop.start(peers=[office]).wait_for("complete", version=4)
    wait_until(lambda: is_go(office), "the go")
    assert "may be left" not in laptop.log()


def test_nor_does_a_copy_of_the_new_version(fleet, office):
    withdraw(office)
    laptop = fleet.machine("laptop")
    shutil.copytree(publish_tree(office, 3, "corrected"), laptop.out / "maps")
    laptop.start(peers=[office]).wait_for("complete", version=3)
    wait_until(lambda: is_go(office), "the go")


@known_bug("withdrawn files with no record are not sought once their name has been published again")
def test_they_prevent_a_go_after_the_name_is_published_again(fleet, office):
    laptop = fleet.machine("laptop")
    shutil.copytree(office.folder / "v1", laptop.out / "_aside/maps-1")
    withdraw(office)
    publish_tree(office, 3, "corrected")
    laptop.start(peers=[office]).wait_for("complete", version=3)
    wait_until(lambda: "_aside" in named(laptop) or is_go(office), "a verdict")
    expect("_aside" in named(laptop), "there is a go")


@known_bug("a bundle that --only leaves out is found only by its records or its link")
def test_they_prevent_a_go_though_their_bundle_is_left_out(fleet, office):
    laptop = fleet.machine("laptop")
    shutil.copytree(office.folder / "v1", laptop.out / "_aside/maps-1")
    publish(office, 1, name="orders")
    withdraw(office)
    laptop.start("--only", "orders", peers=[office]).wait_for("complete", name="orders")
    wait_until(lambda: "_aside" in named(laptop) or is_go(office), "a verdict")
    expect("_aside" in named(laptop), "there is a go")
