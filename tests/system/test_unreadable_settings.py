"""Settings that a user may not read never pass for none."""

import subprocess

from harness import wait_until
from operating import run_on
from users import ALICE, site  # noqa: F401


def test_set_tells_another_user_to_use_sudo(site):  # noqa: F811
    office = site.source
    wait_until(office.state.exists, "the state folder")
    run_on(office, "set", "--site", "north", "paused=true")
    words = [site.program, "set", "--config", "/dev/null", "--fleet", site.fleet.file, "--state", office.state]
    done = subprocess.run(words, user=ALICE, group=ALICE, capture_output=True, text=True, check=False)
    assert done.returncode == 2 and "Use sudo" in done.stderr, done.stdout
    assert "paused=true" in run_on(office, "set").stdout
