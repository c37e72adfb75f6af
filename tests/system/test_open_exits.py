"""Open bugs of `--exit-when-complete`."""

import signal

from harness import expect, known_bug, write_random


@known_bug("where neither has a first contact, the publisher of one bundle confirms another's old version to a laptop")
def test_the_publisher_of_one_bundle_does_not_vouch_for_another_without_first_contacts(fleet, tmp_path):
    office, camp, laptop = fleet.source(write_random(tmp_path / "v1", 1000)), fleet.machine(), fleet.machine()
    camp.publish(write_random(tmp_path / "notes", 1000), "notes")
    camp.start(peers=[office]).wait_for("complete", name="maps")
    office.wait_for("complete", name="notes")
    assert laptop.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
    camp.stop()
    office.publish(write_random(tmp_path / "v2", 1000, seed=2))
    office.wait_for("complete", version=2)
    office.stop(signal.SIGKILL)
    camp.start(listen=camp.address).wait_for("complete", name="maps")
    (laptop.state / "contacts").write_text(f"kestrel addresses 1\n{camp.address}\n")
    expect(laptop.start("--exit-when-complete").wait_for_exit() == 1, "it gave 0 on the old version")
