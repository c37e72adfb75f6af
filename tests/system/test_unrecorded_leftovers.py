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


def check_no_go_until_deleted(office, laptop):
    [secret] = laptop.out.rglob("secret")
    folder = secret.parent.parent if "_versions" in secret.parts else secret.parent
    wait_until(lambda: str(folder) in named(laptop), "status to name the files")
    wait_until(lambda: not is_go(office), "the office to hear of them")
    shutil.rmtree(secret.parent)
    wait_until(lambda: is_go(office), "the go")


@pytest.fixture
def office(fleet):
    machine = fleet.machine("office").start()
    publish_tree(machine, 1, "secret")
    return machine


@pytest.mark.parametrize("place", ["_aside/maps-1", "maps"])
@pytest.mark.parametrize("past", ["heard", "off", "restored"])
def test_they_prevent_a_go_after_the_name_is_published_again(fleet, office, place, past):
    laptop = fleet.machine("laptop")
    if past == "restored":
        laptop.start(peers=[office]).wait_for("complete")
        laptop.stop()
        shutil.rmtree(laptop.out)
    write_random(laptop.out / place / "secret", 500)
    withdraw(office)
    if past == "heard":
        laptop.start(peers=[office]).wait_for_log("cannot prove to be its own")
        laptop.stop()
    publish_tree(office, 3, "corrected")
    laptop.start(peers=[office]).wait_for("complete", version=3)
    laptop.stop()
    publish_tree(office, 4, "corrected")
    laptop.start(peers=[office]).wait_for("complete", version=4)
    check_no_go_until_deleted(office, laptop)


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


@pytest.mark.parametrize("place", ["_aside/maps-1", "maps"])
@pytest.mark.parametrize("published_again", [False, True])
def test_they_prevent_a_go_though_their_bundle_is_left_out(fleet, office, place, published_again):
    laptop = fleet.machine("laptop")
    write_random(laptop.out / place / "secret", 500)
    publish(office, 1, name="orders")
    withdraw(office)
    if published_again:
        publish_tree(office, 3, "corrected")
    laptop.start("--only", "orders", peers=[office]).wait_for("complete", name="orders")
    check_no_go_until_deleted(office, laptop)
    assert not list(laptop.out.rglob("corrected"))


def test_a_half_fetched_bundle_that_is_left_out_goes_though_the_state_folder_was_lost(fleet, held, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "v1/secret", 9_000_000).parent), fleet.machine()
    laptop.start(peers=[held(source, 6_000_000)]).wait_for("progress", lambda event: event["decoded_bytes"] > 0)
    laptop.stop()
    [secret] = laptop.out.rglob("secret")
    shutil.rmtree(laptop.state)
    withdraw(source)
    laptop.start("--only", "orders", peers=[source])
    wait_until(lambda: not secret.exists(), "the removal")


def test_a_withdrawn_copy_does_not_pass_for_a_version_that_only_removed_files(fleet, office):
    withdraw(office)
    laptop = fleet.machine("laptop")
    shutil.copytree(publish_tree(office, 3, "corrected"), laptop.out / "maps")
    write_random(laptop.out / "maps/secret", 500)
    laptop.start(peers=[office]).wait_for("complete", version=3)
    check_no_go_until_deleted(office, laptop)


@known_bug("an earlier release did not note which files were there before the name was published again")
def test_they_prevent_a_go_if_an_earlier_release_installed_the_new_version(fleet, office):
    laptop = fleet.machine("laptop")
    shutil.copytree(office.folder / "v1", laptop.out / "_aside/maps-1")
    withdraw(office)
    publish_tree(office, 3, "corrected")
    laptop.start(peers=[office]).wait_for("complete", version=3)
    laptop.stop()
    for note in (laptop.out / ".kestrel/_doubt.maps@", *laptop.state.glob("versions/*/leftovers")):
        note.unlink()
    laptop.start(peers=[office])
    wait_until(lambda: "_aside" in named(laptop) or is_go(office), "a verdict")
    expect("_aside" in named(laptop), "there is a go")
