"""What is still wrong with keys. These are open bugs."""

from harness import expect, known_bug
from operating import enrol, event_of, id_of, publish, run_on


@known_bug("a thief's revocation that key replace had not heard of holds where it was heard, until admit")
def test_a_replacement_ends_a_thiefs_revocation_that_it_had_not_heard_of(fleet, tmp_path):
    box = fleet.machine("box").start()
    office, laptop = (enrol(fleet, name).start(peers=[box]) for name in ("office", "laptop"))
    publish(box, 1)
    for machine in (office, laptop):
        machine.wait_for("complete")
    office.stop()
    box.stop()
    run_on(enrol(fleet, "thief"), "revoke", id_of(office), "--key", fleet.key, "--peer", laptop.address)
    laptop.stop()
    run_on(box.start(), "key", "replace", tmp_path / "new.key")
    laptop.start(peers=[box]).wait_for("trust", replaced=1)
    expect(event_of(laptop, "key", "list")["revoked"] == [], "it still shuts the office out")
