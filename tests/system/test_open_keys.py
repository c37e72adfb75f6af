"""What is still wrong with keys. These are open bugs."""

from harness import expect, known_bug, wait_until
from operating import enrol, event_of, id_of, publish, run_on


@known_bug("key replace voids the publisher's own older versions, if an earlier release signed them")
def test_a_laptop_that_is_two_versions_behind_keeps_its_files(fleet, tmp_path):
    office, laptop, stick = fleet.machine("office"), enrol(fleet, "laptop"), tmp_path / "stick"
    publish(office, 1)
    laptop.start(peers=[office.start()]).wait_for("complete")
    laptop.stop()
    for edition in (2, 3):
        publish(office, edition)
    publish(office, 4, name="notes")
    wait_until(lambda: not list(office.state.glob("versions/*/maps@1")))
    (office.state / "publisher/maps.past-ids").unlink()  # earlier releases wrote none
    run_on(office, "key", "replace", tmp_path / "new.key")
    run_on(office, "export", stick, "--name", "notes")
    run_on(laptop, "import", stick, "--out", laptop.out, under=["sh", "-c", '"$@"; :', "-"])
    assert (laptop.out / "notes").exists()
    expect((laptop.out / "maps").exists(), "its programs no longer find version 1")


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


@known_bug("a machine that a thief has revoked drops every revocation that key replace had not heard of")
def test_it_still_upholds_the_operators_revocation(fleet, tmp_path):
    box = fleet.machine("box").start()
    lost, camp = (enrol(fleet, name).start(peers=[box]) for name in ("lost", "camp"))
    publish(box, 1)
    for machine in (lost, camp):
        machine.wait_for("complete")
    lost.stop()
    box.stop()
    signer = enrol(fleet, "signer").start(peers=[camp])
    signer.wait_for("complete")
    for count, machine in enumerate((lost, camp), 1):
        run_on(signer, "revoke", id_of(machine), "--key", fleet.key)
        camp.wait_for("trust", revoked=count)
    signer.stop()
    camp.stop()
    run_on(box.start(), "key", "replace", tmp_path / "new.key")
    camp.start(peers=[box]).wait_for("trust", replaced=1)
    expect(event_of(camp, "key", "list")["revoked"] != [], "the lost laptop is a member again")
