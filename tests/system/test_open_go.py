"""Open bugs of the fleet's view. See the README's known issues."""

import shutil

from harness import expect, known_bug, write_random
from test_fleet import ask_json, join
from test_saved_roster import HOUR_S, cache, laptop_counts, move_the_date, office, start_unfinished  # noqa: F401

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
