"""What a withdrawal cannot prove to be the peer's own stays, is named, and prevents a go."""

import os
import shutil

import pytest
from harness import snapshot, wait_until, write_random
from trees import files_under
from work import WORK, wait_for_go, wait_for_kept_work, wait_for_no_go, wait_until_pruned, withdraw


def test_a_file_that_is_written_after_its_withdrawal_is_listed_though_the_name_is_taken(fleet, tmp_path):
    source = fleet.source(write_random(tmp_path / "v1/records", 1000).parent)
    source.publish(write_random(tmp_path / "v2/records", 1000, 2).parent)
    source.wait_for("complete", version=2)
    laptop = fleet.machine().start(peers=[source])
    laptop.wait_for("complete", version=2)
    with (laptop.out / "maps/records").open("r+b") as file:
        withdraw(source)
        wait_until(lambda: not os.path.lexists(laptop.out / "maps"), "the name to go")
        write_random(laptop.out / "maps/app.log", 100)
        file.write(WORK)
    [work] = wait_for_kept_work(laptop)
    shutil.rmtree(laptop.out / "maps")
    wait_for_no_go(laptop, work)
    work.unlink()
    wait_for_go(laptop)


def test_an_open_file_goes_once_it_is_closed_though_the_version_that_evicted_it_has_been_dropped(fleet, held, tmp_path):
    source = fleet.source(write_random(tmp_path / "v1/records", 1000).parent)
    link = held(source, 1_000_000)
    laptop = fleet.machine().start(peers=[link])
    laptop.wait_for("complete")
    source.publish(write_random(tmp_path / "v2/records", 1000, 2).parent)
    laptop.wait_for("complete", version=2)
    laptop.stop()
    withdraw(source)
    source.publish(write_random(tmp_path / "v4/large", 20_000_000, 4).parent)
    source.wait_for("complete", version=4)
    with (laptop.out / "maps/records").open("r+b"):
        laptop.start(peers=[link]).wait_for("progress", version=4)
        wait_until(lambda: not (laptop.out / "maps").exists(), "the withdrawn version to leave its name")
        withdraw(source)
        wait_until(lambda: laptop.status()[0]["version"] == 5 and not list(laptop.state.glob("versions/*/maps@4")))
    laptop.wait_for("withdrawn", version=5)
    wait_until_pruned(laptop, homes_left=0)
    assert not list(laptop.out.glob(".kestrel/maps@*"))


def write_forms(top, seed=0):
    for number in range(8):
        write_random(top / f"camp{number % 2}/form{number}", 1000, seed + number)
    return top


@pytest.fixture
def installed(fleet, tmp_path):
    """A source, and a running laptop that has its first version."""
    source = fleet.source(write_forms(tmp_path / "v1"))
    laptop = fleet.machine().start(peers=[source])
    laptop.wait_for("complete")
    return source, laptop


@pytest.mark.parametrize("shared", [0, 1, 7, 8], ids="{} withdrawn files".format)
def test_a_folder_that_takes_the_name_stays_whole_and_prevents_a_go_until_it_is_renamed(installed, tmp_path, shared):
    source, laptop = installed
    withdraw(source)
    laptop.wait_for("withdrawn")
    own = write_forms(tmp_path / "own", seed=100)
    for path in files_under(tmp_path / "v1")[:shared]:
        shutil.copy(path, own / path.relative_to(tmp_path / "v1"))
    files = snapshot(own)
    own = own.rename(laptop.out / "maps")
    wait_for_no_go(laptop, own)
    laptop.stop()
    laptop.start().wait_for_log(f'"{own}". Delete them')  # `status` says so before this peer has looked
    wait_for_no_go(laptop, own)
    own = own.rename(laptop.out / "mine")
    wait_for_go(laptop)
    assert snapshot(own) == files


def test_a_copy_that_an_earlier_release_set_aside_prevents_a_go(installed, tmp_path):
    source, laptop = installed
    aside = shutil.copytree(tmp_path / "v1", laptop.out / "_aside/maps-1")
    other = shutil.copytree(tmp_path / "v1", laptop.out / "_aside/maps-north-1")
    withdraw(source)
    wait_for_no_go(laptop, aside)
    assert snapshot(aside) == snapshot(tmp_path / "v1")
    shutil.rmtree(aside)
    wait_for_go(laptop)
    assert snapshot(other) == snapshot(tmp_path / "v1")


def test_trees_from_before_a_move_to_a_new_fleet_go_too(installed, make_fleet, tmp_path):
    _, before = installed
    before.stop()
    new = make_fleet()
    source, laptop = new.source(write_forms(tmp_path / "v2", seed=50)), new.machine()
    laptop.state, laptop.out = before.state, before.out
    laptop.start(peers=[source]).wait_for("complete")
    withdraw(source)
    laptop.wait_for("withdrawn")
    assert not list(laptop.out.rglob("form*"))


@pytest.mark.parametrize("move", ["not begun", "begun", "finished"])
@pytest.mark.parametrize("left", ["an edit", "a folder of the user's"])
def test_what_is_left_in_a_former_output_folder_stays_and_prevents_a_go(installed, barrier, tmp_path, left, move):
    source, laptop = installed
    laptop.stop()
    former, laptop.out = laptop.out, laptop.folder / "new-out"
    if left == "an edit":
        mine = (former / "maps/camp0/form0").resolve()
        mine.write_bytes(WORK)
    else:
        (former / "maps").unlink()
        mine = shutil.copytree(tmp_path / "v1", former / "maps")
    files = snapshot(mine)
    if move == "begun":
        with barrier.before("mkdir", laptop.out / "_versions/maps/*") as placing:
            laptop.start(peers=[source], env=barrier.env())
            placing.wait()
            laptop.kill()
    elif move == "finished":
        laptop.start(peers=[source]).wait_for("complete")
        laptop.stop()
    withdraw(source)
    wait_for_no_go(laptop.start(peers=[source]), mine)
    assert snapshot(mine) == files
    mine.rename(tmp_path / "collected")
    wait_for_go(laptop)
    assert not list(former.rglob("form*"))
    assert not os.path.lexists(former / "maps")


def test_nobody_is_told_to_delete_files_that_the_peer_is_still_removing(installed, barrier):
    source, laptop = installed
    laptop.stop()
    laptop.start(peers=[source], env=barrier.env()).wait_for("complete")
    with barrier.before("unlink", laptop.out / "_versions/maps/*form*") as removing:
        withdraw(source)
        removing.wait()
        [status] = laptop.status()
    assert not status["complete"]
    assert status["obstacle"] == "the peer is removing its files"
    laptop.wait_for("withdrawn")
