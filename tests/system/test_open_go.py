"""Open bugs of the fleet's view. See the README's known issues."""

import os
import shutil

from harness import expect, known_bug, write_random, write_tree
from test_counted_once import counts_after_a_loss_that_only_a_saved_roster_has
from test_field import on_a_worse_machine
from test_fleet import ask_json, by_name, join
from test_saved_roster import HOUR_S, cache, laptop_counts, move_the_date, office, start_unfinished  # noqa: F401
from test_twins import start_a_backup_of_a_running_laptop

# ruff: noqa: F811


@known_bug("of finished laptops that share a name and are off, only one counts")
def test_two_finished_laptops_with_one_name_both_count(fleet, office):
    for _ in range(2):
        assert join(fleet, office, "debian", "--exit-when-complete").wait_for_exit() == 0
    expect(ask_json(fleet, office, "--expect", "9", code=1)["verified"] == 3, "one of them does not count")


@known_bug("a publisher that is restored from a backup over 32 versions old prevents a go")
def test_a_restored_publisher_that_has_signed_nothing_since_prevents_no_go(fleet, cache, tmp_path):
    source = fleet.machine()
    for number in range(1, 36):
        source.publish(write_random(tmp_path / f"v{number}", 100, seed=number))
        if number == 1:
            restored = fleet.machine()
            shutil.copytree(source.state, restored.state)
    restored.start(peers=[source.start()]).wait_for("complete", version=35)
    expect(restored.status()[0]["obstacle"] is None, "it calls its first version ignored")


@known_bug("a publisher that is restored from a backup over 12 unchanged publications old prevents a go")
def test_a_backup_from_before_many_unchanged_publications_prevents_no_go(fleet, cache, tmp_path):
    source, restored = fleet.machine(), fleet.machine()
    first = write_random(tmp_path / "v1", 100)
    source.publish(first)
    for repeat in range(15):
        assert source.publish(first)["unchanged"]
        if repeat == 0:
            shutil.copytree(source.state, restored.state)
    source.publish(write_random(tmp_path / "v2", 100, seed=2))
    restored.start(peers=[source.start()]).wait_for("complete", version=2)
    expect(restored.status()[0]["obstacle"] is None, "it calls its first version ignored")


@known_bug("a laptop whose whole disk is restored can be credited with a lost copy if two dates are wrong")
def test_a_laptop_with_a_restored_disk_gets_no_lost_copy_back_though_both_dates_are_wrong(fleet, office, cache):
    ahead = on_a_worse_machine("SHIM_DATE_AHEAD")
    counts = counts_after_a_loss_that_only_a_saved_roster_has(fleet, office, cache, "imaged", env=ahead)
    expect(not counts, "the run before the loss is taken for the later one")


@known_bug("a finished laptop is on no list if it goes off together with all the peers that know of it")
def test_a_finished_laptop_counts_though_it_went_off_with_its_keeper(fleet, office):
    camp = join(fleet, office, "camp")
    camp.wait_for("complete")
    office.stop()
    laptop = join(fleet, camp, "laptop")
    assert laptop_counts(camp, "--expect", "2", "--wait", code=0)
    laptop.kill()
    office.start("--name", "office", peers=[camp]).wait_for_log("connected to the fleet")
    camp.kill()
    shutil.rmtree(os.environ["XDG_CACHE_HOME"])
    names = [peer["name"] for peer in ask_json(fleet, office, "--expect", "9", code=1)["peers"]]
    expect("laptop" in names, "the laptop is not listed")


@known_bug("a seed that is in the way of an update shows in the fleet as a disk error")
def test_a_seed_in_the_way_is_not_shown_as_a_disk_error(fleet, cache, tmp_path):
    source, laptop = fleet.source(write_tree(tmp_path / "v1")), fleet.machine()
    laptop.start("--name", "laptop", "--seed-from", write_tree(laptop.out / "maps"), peers=[source])
    laptop.wait_for("complete")
    source.publish(write_tree(tmp_path / "v2", seed=2))
    laptop.wait_for_log("is stuck: it cannot be")
    state = by_name(ask_json(fleet, source, "--expect", "2", code=1))["laptop"]["state"]
    expect(state != "disk_error", "the disk is blamed")


@known_bug("a laptop whose backup has run on another machine may not count while it is off")
def test_a_laptop_counts_though_its_backup_ran_elsewhere_before_an_update(fleet, cache, tmp_path):
    source = fleet.source(write_tree(tmp_path / "v1"))
    colleague = join(fleet, source, "colleague")
    laptop = start_a_backup_of_a_running_laptop(fleet, source, colleague)
    colleague.stop()  # with the spare's card, which it hands on when it is back
    source.publish(write_tree(tmp_path / "v2", seed=2))
    laptop.wait_for("complete", version=2)
    laptop.stop()
    colleague.start("--name", "colleague", peers=[source]).wait_for("complete", version=2)
    expect(laptop_counts(source, "--expect", "9", code=1), "the backup's status puts its copy in doubt")
