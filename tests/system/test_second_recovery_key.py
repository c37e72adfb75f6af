"""A fleet that has got two recovery keys says so."""

from harness import status_text, wait_until
from operating import enrol, run_on, without_recovery_key


def test_both_sides_name_the_cause(fleet):
    without_recovery_key(fleet)
    office, restored = (enrol(fleet, name).start() for name in ("office", "restored"))
    for machine in (office, restored):
        run_on(machine, "key", "init", "--key", fleet.key)
    office.stop()
    for machine in (office.start(peers=[restored]), restored):
        machine.wait_for_log("key init was run twice")
    wait_until(lambda: "key init was run twice" in status_text(office))
