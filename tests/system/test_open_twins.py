"""Two running peers that have one identity, since a state folder was copied."""

import shutil
import subprocess

from harness import KESTREL, expect, known_bug, write_random
from test_fleet import join, own_cache  # noqa: F401


@known_bug("a standby with the publisher's identity has no row, so its ignored publication does not stop a go")
def test_a_publication_that_was_ignored_on_a_cloned_standby_prevents_a_go(fleet, tmp_path):
    office, standby = fleet.source(write_random(tmp_path / "v1", 1000)), fleet.machine()
    office.stop()
    shutil.copytree(office.state, standby.state, dirs_exist_ok=True)
    for number in (2, 3):
        office.publish(write_random(tmp_path / f"v{number}", 1000, seed=number))
        office.start().wait_for("complete", version=number)
        office.stop()
    laptop = join(fleet, office.start(), "laptop")
    laptop.wait_for("complete", version=3)
    standby.publish(write_random(tmp_path / "other", 1000, seed=4))
    standby.start(peers=[laptop]).wait_for_log("There is no go until")

    question = [KESTREL, "fleet", *office.places[:6], "--expect", "2", "--wait", "--timeout", "60s"]
    done = subprocess.run(question, capture_output=True, text=True, check=False)
    assert done.returncode in (0, 1), done.stderr
    expect(done.returncode == 1, done.stdout)
