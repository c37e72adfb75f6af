"""Open bugs about which version a machine ends with. See README.md."""

import shutil

from harness import expect, known_bug, wait_until
from mounted import mounted
from operating import publish, versions_on


@known_bug("on a drive with no links, a laptop that has lost its state folder goes back to an older version")
def test_a_laptop_that_lost_its_state_folder_keeps_its_version_on_exfat(fleet):
    office, stale, laptop = map(fleet.machine, ("office", "stale", "laptop"))
    publish(office, 1)
    stale.start(peers=[office.start()]).wait_for("complete")
    stale.stop()
    publish(office, 2)
    with mounted("exfat", laptop.out):
        assert laptop.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
        office.stop()
        shutil.rmtree(laptop.state)
        laptop.start(peers=[stale.start()])
        wait_until(lambda: versions_on(laptop) == {"maps": 2} or laptop.events("complete"))
        laptop.stop()
        expect(all(event["version"] == 2 for event in laptop.events("complete")), "it installed version 1")
