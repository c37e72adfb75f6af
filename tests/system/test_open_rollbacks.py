"""What is still wrong with `rollback`. These are open bugs."""

import shutil

from harness import expect, known_bug
from operating import publish, run_on


@known_bug("the first version that skips numbers after the state folder has moved cannot be rolled back")
def test_a_publisher_that_has_only_moved_goes_back_over_skipped_numbers(fleet):
    office, moved = fleet.machine(), fleet.machine()
    publish(office, 1, "--number", 20270101)
    shutil.copytree(office.state, moved.state)
    publish(moved, 2, "--number", 20270108)
    done = run_on(moved, "rollback", "maps", under=["sh", "-c", '"$@"; :', "-"])
    expect("Published" in done.stdout, "it refused")
