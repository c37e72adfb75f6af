"""Open bugs about which version a machine ends with. See README.md."""

import shutil

from harness import expect, known_bug, snapshot, wait_until
from mounted import mounted
from operating import event_of, publish, versions_on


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


@known_bug("of several trials, a second rollback brings back only the latest")
def test_a_second_rollback_brings_back_every_trial(fleet):
    office, tester = fleet.machine("office"), fleet.machine("tester")
    publish(office, 1)
    publish(office, 2, "--to", "tester")
    publish(office, 3, "--to", "other")

    def installed():
        assert tester.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
        return snapshot(tester.out / "maps")

    office.start()
    before = installed()
    for _ in range(2):
        event_of(office, "rollback", "maps")
    expect(installed() == before, "the tester does not have its trial again")
