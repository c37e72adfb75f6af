"""A second key comes under a name while a watcher looks on."""

import signal

from harness import KESTREL, write_random
from test_evidence import roster  # noqa: F401
from watching import ask, join

# ruff: noqa: F811


def test_the_first_machine_still_counts_if_the_watch_ends_at_once(fleet, tmp_path, roster):
    office = fleet.source(write_random(tmp_path / "maps", 1000))
    failing = join(fleet, office, "debian", "--on-complete", "false")
    failing.wait_for("hook")
    watcher = fleet.machine()
    watcher.launch([KESTREL, "fleet", *office.places[:6], *roster("debian"), "--wait", "--json"])
    watcher.wait_for("fleet", verdict="no_go")
    join(fleet, office, "debian")
    watcher.wait_for("fleet", lambda view: "a --name of its own" in view["summary"])
    watcher.stop(signal.SIGINT)
    failing.stop()
    assert "a --name of its own" in ask(fleet, office, *roster("debian"), code=1).stdout
