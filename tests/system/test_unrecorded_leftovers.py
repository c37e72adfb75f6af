"""Once a name has been withdrawn, any file in its places that is no later version's fails every answer."""

import shutil
from contextlib import nullcontext

import pytest
from harness import events_in, wait_until, write_random
from mounted import mounted
from operating import gives_a_go, publish, run_on
from work import withdraw

PLACES = ["_aside/maps-1", "_versions/maps/copy", "_versions/maps/0-000001000000000012345678/maps", "maps"]


def publish_tree(office, number, file):
    tree = write_random(office.folder / f"v{number}" / file, 1000, number).parent
    office.publish(tree)
    office.wait_for("complete", name="maps", version=number)
    return tree


def is_go(office):
    return gives_a_go(office, "--expect", "2")


def named(laptop):
    return " ".join(event.get(field) or "" for event in laptop.status() for field in ("obstacle", "problem"))


def run_to_the_end(laptop, office, *options):
    return laptop.start("--exit-when-complete", *options, peers=[office]).wait_for_exit()


def check_that_it_blocks_until_it_is_gone(office, laptop, out, *options):
    [secret] = out.rglob("secret")
    assert str(secret.parent) in named(laptop)
    [failed] = [it for it in events_in(laptop.verify("--json", code=1).stdout, "verdict") if not it["ok"]]
    assert str(secret.parent) in failed["problem"]
    laptop.start(*options, peers=[office]).wait_for("complete")
    assert not is_go(office)
    shutil.rmtree(secret.parent)
    wait_until(lambda: is_go(office), "the go")
    laptop.verify()
    assert not named(laptop).strip()
    laptop.stop()
    assert run_to_the_end(laptop, office, *options) == 0


@pytest.fixture
def office(fleet):
    machine = fleet.machine("office").start()
    publish_tree(machine, 1, "secret")
    return machine


@pytest.fixture
def laptop(fleet):
    return fleet.machine("laptop")


@pytest.mark.parametrize("place", PLACES)
def test_after_the_name_is_published_again(office, laptop, place):
    shutil.copytree(office.folder / "v1", laptop.out / place)
    withdraw(office)
    publish_tree(office, 3, "corrected")
    assert run_to_the_end(laptop, office) == 1
    check_that_it_blocks_until_it_is_gone(office, laptop, laptop.out)


@pytest.mark.parametrize("again", [False, True])
@pytest.mark.parametrize("place", PLACES)
def test_though_their_bundle_is_left_out(office, laptop, place, again):
    shutil.copytree(office.folder / "v1", laptop.out / place)
    publish(office, 1, name="orders")
    withdraw(office)
    if again:
        publish_tree(office, 3, "corrected")
        assert run_to_the_end(laptop, office, "--only", "orders") == 1
    else:  # the withdrawal is not complete, so --exit-when-complete would wait
        laptop.start("--only", "orders", peers=[office]).wait_for("complete")
        wait_until(lambda: str(laptop.out / place) in named(laptop), "status to name it")
        laptop.stop()
    check_that_it_blocks_until_it_is_gone(office, laptop, laptop.out, "--only", "orders")


def test_and_after_the_output_folder_has_changed(office, laptop, tmp_path):
    former = laptop.out
    shutil.copytree(office.folder / "v1", former / "_aside/maps-1")
    withdraw(office)
    publish_tree(office, 3, "corrected")
    assert run_to_the_end(laptop, office) == 1
    laptop.out = tmp_path / "new"
    assert run_to_the_end(laptop, office) == 1
    check_that_it_blocks_until_it_is_gone(office, laptop, former)


@pytest.mark.parametrize("options", [[], ["--only", "orders"]])
def test_a_backup_that_comes_back_under_a_running_peer_ends_the_go(office, laptop, options):
    publish(office, 1, name="orders")
    withdraw(office)
    publish_tree(office, 3, "corrected")
    laptop.start(*options, peers=[office])
    wait_until(lambda: is_go(office), "the go")
    shutil.copytree(office.folder / "v1", laptop.out / "_aside/maps-1")
    assert "_aside" in named(laptop)
    laptop.verify(code=1)
    wait_until(lambda: not is_go(office), "the go to end")


def test_a_name_that_is_left_out_is_judged_by_its_latest_version(office, laptop):
    publish(office, 1, name="orders")
    withdraw(office)
    laptop.start("--only", "orders", peers=[office])
    wait_until(lambda: is_go(office), "the go")
    publish_tree(office, 3, "corrected")
    wait_until(lambda: any(event["version"] == 3 for event in laptop.status()), "the laptop to hear of it")
    shutil.copytree(office.folder / "v1", laptop.out / "_aside/maps-1")
    wait_until(lambda: not is_go(office), "the go to end")
    shutil.rmtree(laptop.out / "_aside")
    wait_until(lambda: is_go(office), "the go")
    assert {event["version"] for event in laptop.status() if event["name"] == "maps"} == {3}
    assert not laptop.events("withdrawn")


def test_an_import_fails_beside_them(office, laptop, tmp_path):
    shutil.copytree(office.folder / "v1", laptop.out / "_aside/maps-1")
    withdraw(office)
    publish_tree(office, 3, "corrected")
    run_on(office, "export", tmp_path / "stick")
    assert "_aside" in run_on(laptop, "import", tmp_path / "stick", "--out", laptop.out, code=1).stderr
    shutil.rmtree(laptop.out / "_aside")
    laptop.verify()


def test_a_half_fetched_version_goes_though_it_is_left_out_and_its_records_are_lost(office, laptop, held):
    office.publish(write_random(office.folder / "v2/secret", 9_000_000).parent)
    office.wait_for("complete", version=2)
    laptop.start(peers=[held(office, 6_000_000)]).wait_for("progress", lambda event: event["decoded_bytes"] > 0)
    laptop.stop()
    shutil.rmtree(laptop.state / "versions")
    publish(office, 1, name="orders")
    withdraw(office)
    laptop.start("--only", "orders", peers=[office])
    wait_until(lambda: is_go(office), "the go")
    assert not list(laptop.out.rglob("secret"))


@pytest.mark.parametrize("drive", [None, "ntfs"])
def test_later_versions_and_their_copies_do_not_count(office, laptop, drive):
    withdraw(office)
    with mounted(drive, laptop.out) if drive else nullcontext():
        shutil.copytree(publish_tree(office, 3, "corrected"), laptop.out / "maps")
        assert run_to_the_end(laptop, office) == 0
        publish_tree(office, 4, "corrected")
        assert run_to_the_end(laptop, office) == 0
        laptop.verify()
        laptop.start(peers=[office])
        wait_until(lambda: is_go(office), "the go")
        laptop.stop()


def test_nor_do_files_under_a_name_that_has_never_been_withdrawn(office, laptop):
    write_random(laptop.out / "_aside/maps-1/notes", 500)
    assert run_to_the_end(laptop, office) == 0
    laptop.verify()
