"""Open bugs of the fleet's view. See the README's known issues."""

import json
import shutil
import signal

import pytest
from harness import BugShown, expect, kestrel, known_bug, write_random
from test_fleet import ask_json, by_name, get, join
from test_saved_roster import HOUR_S, cache, laptop_counts, move_the_date, office, start_unfinished  # noqa: F401

# ruff: noqa: F811


@known_bug("of finished laptops that share a name and are off, only one counts")
def test_two_finished_laptops_with_one_name_both_count(fleet, office):
    for _ in range(2):
        assert join(fleet, office, "debian", "--exit-when-complete").wait_for_exit() == 0
    expect(ask_json(fleet, office, "--expect", "9", code=1)["verified"] == 3, "one of them does not count")


@known_bug("what a laptop last said is lost when the peers that keep it are killed before anybody has watched")
def test_a_loss_that_was_reported_outlasts_a_crash_of_its_keeper(fleet, office):
    laptop = join(fleet, office, "laptop")
    assert laptop_counts(office, "--expect", "2", "--wait", code=0)
    laptop.stop()
    (laptop.out / "maps").unlink()
    start_unfinished(laptop, office)
    laptop.stop()
    office.kill()
    expect(not laptop_counts(office.start("--name", "office"), "--expect", "9", code=1), "it counts for the lost copy")


@known_bug("a machine that gets a new state folder, name and output folder counts twice")
def test_a_machine_that_is_set_up_anew_counts_once(fleet, office):
    laptop = join(fleet, office, "laptop", "--exit-when-complete")
    assert laptop.wait_for_exit() == 0
    shutil.rmtree(laptop.state)
    laptop.out = laptop.out.rename(laptop.folder / "elsewhere")
    laptop.start("--name", "north", peers=[office]).wait_for("complete")
    expect(ask_json(fleet, office, "--expect", "9", code=1)["verified"] == 2, "it counts twice")


@pytest.mark.xfail(  # not strict: under load the bug does not always show
    reason="a date that jumped ahead and a lost count of starts bring back a copy that a keeper still speaks for",
    raises=BugShown,
)
def test_a_saved_loss_outranks_a_keepers_earlier_run_despite_both_faults(fleet, office, cache):
    camp, laptop = join(fleet, office, "camp"), fleet.machine()
    camp.wait_for("complete")
    camp.stop()
    for _ in range(2):
        assert laptop.start("--name", "laptop", "--exit-when-complete", peers=[office]).wait_for_exit() == 0
    office.process.send_signal(signal.SIGSTOP)  # so it goes on speaking for that run
    for lost in (laptop.out / "maps", laptop.state / "starts", laptop.state / "contacts", camp.state / "contacts"):
        lost.unlink(missing_ok=True)
    start_unfinished(laptop, camp.start("--name", "camp"))
    assert not laptop_counts(camp, "--expect", "9", code=1)
    laptop.stop()
    camp.stop()
    office.process.send_signal(signal.SIGCONT)

    move_the_date(cache, HOUR_S)
    expect(not laptop_counts(office, "--expect", "9", code=1), "it counts for the lost copy")


@known_bug("a finished laptop is on no list if its keepers were switched off before anybody watched")
def test_a_finished_laptop_counts_after_its_only_keeper_has_left_too(fleet, office):
    camp = join(fleet, office, "camp")
    camp.wait_for("complete")
    office.stop()
    laptop = join(fleet, camp, "laptop")
    laptop.wait_for("complete")
    laptop.stop()
    office.start("--name", "office", peers=[camp]).wait_for("complete")
    camp.stop()
    expect("laptop" in by_name(ask_json(fleet, office, "--expect", "9", code=1)), "it is not listed")


@known_bug("a laptop that is off and missed an update does not count for a bundle that its status has no room for")
def test_a_silent_laptop_counts_for_a_bundle_that_has_not_changed(fleet, cache, tmp_path):
    names = [f"{i:02}".ljust(64, "x") for i in range(14)]
    source = fleet.machine()
    for name in names:
        source.publish(write_random(tmp_path / "small", 100), name)
    assert join(fleet, source.start("--name", "hq"), "laptop", "--exit-when-complete").wait_for_exit() == 0
    source.publish(write_random(tmp_path / "other", 100, seed=2), names[0])
    view = ask_json(fleet, source, "--expect", "9", "--bundle", names[-1], code=1)
    expect(by_name(view)["laptop"]["state"] == "verified", "it does not count")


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


@known_bug("the page's search minds the case of letters that are not ASCII")
def test_the_search_ignores_the_case_of_any_letter(fleet, tmp_path):
    source = fleet.source(write_random(tmp_path / "small", 100), "--name", "\u00c9cole", "--http", "0")
    assert json.loads(get(source, "fleet.json?search=%C3%89COLE"))["matching"] == 1
    expect(json.loads(get(source, "fleet.json?search=%C3%A9cole"))["matching"] == 1, "it finds nothing")


def verdict_after_a_colleague_publishes(fleet, tmp_path, repeats, others=(), under=()):
    """As the first publisher's own `fleet` gives it."""
    first, files = fleet.machine(), write_random(tmp_path / "first", 50_000)
    for name in ["maps"] * repeats + list(others):
        first.publish(files, name)
    colleague = fleet.machine().start(peers=[first.start()])
    for name in ["maps", *others]:
        colleague.wait_for("complete", name=name)
    colleague.publish(write_random(tmp_path / "second", 60_000, seed=2), "maps", "--allow-shrink")
    first.wait_for("complete", name="maps", version=2)
    asking = ["fleet", *first.places[:-2], "--json", "--expect", "2", "--wait", "--timeout", "25"]
    return json.loads(kestrel(*asking, under=["sh", "-c", '"$@"; :', "-", *under]).stdout.splitlines()[-1])["verdict"]


@known_bug("an unchanged publish with no peer running prevents a go once another machine publishes")
def test_a_repeated_publish_lets_a_colleague_follow(fleet, tmp_path):
    expect(verdict_after_a_colleague_publishes(fleet, tmp_path, repeats=2) == "go", "there is no go")


@known_bug("on a disk whose syncs take a second, a publisher's count never ends once a colleague has published")
def test_a_count_ends_on_a_disk_with_slow_syncs(fleet, tmp_path):
    slow = ["strace", "-f", "-o", "/dev/null", "-e", "inject=fsync,fdatasync:delay_enter=1000000"]
    expect(verdict_after_a_colleague_publishes(fleet, tmp_path, 1, "xyz", slow) == "go", "there is no go")
