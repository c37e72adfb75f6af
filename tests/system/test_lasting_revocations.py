"""A revocation hits the machine that the operator meant, and no later command undoes it."""

import shutil
from pathlib import Path

import pytest
from harness import wait_until
from operating import enrol, event_of, id_of, names, publish, run_on, versions_on

LOST, OTHER = "ab" * 32, "cd" * 32


@pytest.fixture
def office(fleet):
    machine = fleet.machine("office")
    publish(machine, 1)
    return machine.start()


def laptop(fleet, office, folder, name):
    machine = enrol(fleet, folder).start("--name", name, peers=[office])
    machine.wait_for("complete")
    own = id_of(machine)
    wait_until(lambda: any(own.startswith(peer["id"]) for peer in view_of(office)["peers"]))
    return machine


def view_of(office):
    return event_of(office, "fleet", "--wait", "--expect", 1)


def revoked_on(machine):
    return event_of(machine, "key", "list")["revoked"]


def test_a_key_is_replaced_where_its_revocation_is_unheard_of(fleet, office, tmp_path):
    key = tmp_path / "new.key"
    box, branch, lost = (laptop(fleet, office, name, name) for name in ("box", "branch", "lost"))
    run_on(office, "revoke", OTHER)
    box.wait_for("trust", revoked=1)
    box.stop()
    lost.stop()
    run_on(office, "revoke", id_of(lost))
    branch.wait_for("trust", revoked=2)
    branch.stop()
    office.stop()
    run_on(box.start(), "key", "replace", key, "--keep", "maps", "--recovery", fleet.key.with_name("recovery.key"))
    for machine in (office, branch):
        machine.start(peers=[box]).wait_for("trust", replaced=1)

    assert (
        id_of(lost)
        in run_on(branch, "publish", office.folder / "maps-1", "--name", "notes", "--key", key, code=2).stderr
    )
    assert "Would admit" in run_on(branch, "admit", id_of(lost), "--key", key, "--dry-run").stdout
    fleet.key = branch.fleet.key = key
    publish(office, 2)
    wait_until(lambda: [event["revoked"] for event in branch.events("trust") if event["replaced"]] == [2, 2])
    publish(branch, 1, name="notes")
    box.wait_for("complete", version=2)
    lost.start(peers=[box]).wait_for_log("has been revoked")
    assert versions_on(lost) == {"maps": 1}
    assert event_of(box, "key", "list")["enrols"]


def test_a_restored_publisher_signs_no_version_whatever_it_decides_before_it_has_heard(fleet, office, tmp_path):
    office.stop()
    restored = fleet.machine("restored")
    shutil.copytree(office.state, restored.state, symlinks=True, ignore=shutil.ignore_patterns("control*"))
    run_on(office.start(), "revoke", LOST)
    office.stop()
    key, publishing = tmp_path / "new.key", ("publish", office.folder / "maps-1", "--name", "notes")
    assert not event_of(restored.start(), "revoke", OTHER, code=1)["new_fleet_file"]
    assert revoked_on(restored) == [OTHER]
    assert "has not heard of a revocation" in run_on(restored, *publishing, code=2).stderr

    run_on(restored, "key", "replace", key)
    note = run_on(restored, *publishing, "--key", key, code=2).stderr.split("and then delete")[1]
    run_on(restored, "revoke", LOST, "--key", key)
    Path(note.strip()).unlink()
    run_on(restored, *publishing, "--key", key)


def test_a_name_that_a_spare_has_taken_over_needs_an_id(fleet, office):
    lost = laptop(fleet, office, "lost", "laptop-17")
    run_on(office, "revoke", "laptop-17")
    spare = laptop(fleet, office, "spare", "laptop-17")
    refusal = run_on(office, "revoke", "laptop-17", code=2).stderr
    assert all(id_of(machine)[:16] in refusal for machine in (lost, spare))
    assert revoked_on(office) == [id_of(lost)]
    assert names(view_of(office)["peers"]) == ["laptop-17", "office"]


def test_a_repeat_shuts_out_a_spare_that_nobody_has_met_or_asks_for_its_id(fleet, office):
    laptop(fleet, office, "lost", "laptop-17").stop()
    run_on(office, "revoke", "laptop-17")
    spare = enrol(fleet, "spare")
    assert event_of(office, "revoke", "laptop-17")["new_fleet_file"]
    run_on(office, "admit", OTHER)
    assert OTHER in run_on(office, "revoke", "laptop-17", code=2).stderr
    spare.start(peers=[office]).wait_for("trust", standing="waiting")


def test_a_repeat_finishes_a_revocation_that_was_cut_short(fleet):
    box, office = enrol(fleet, "box").start(), fleet.machine("office")
    revoke = ("revoke", LOST, "--peer", box.address)
    run_on(office, *revoke)
    for record in office.state.glob("trust-*"):
        record.unlink()
    draft = shutil.copy(fleet.file, fleet.file.with_name(f"fleet.toml.{2**31 - 1}.new"))
    run_on(office, *revoke)
    publish(office, 1)
    assert not draft.exists()


def test_after_a_replacement_only_its_id_admits_a_revoked_laptop(fleet, office, tmp_path):
    stolen, key = laptop(fleet, office, "stolen", "laptop-17"), tmp_path / "new.key"
    run_on(office, "revoke", "laptop-17")
    run_on(office, "key", "replace", key)
    assert "a spare may have its name" in run_on(office, "admit", "laptop-17", "--key", key, code=2).stderr
    assert revoked_on(office) == [id_of(stolen)]


@pytest.mark.parametrize("emptied", [False, True])
def test_a_damaged_trust_file_is_written_again_and_no_version_is_signed_meanwhile(fleet, office, emptied):
    branch, lost = (laptop(fleet, office, name, name) for name in ("branch", "lost"))
    run_on(office, "key", "add", office.folder / "second.key")
    lost.wait_for("trust")
    lost.stop()
    run_on(office, "revoke", id_of(lost))
    branch.wait_for("trust", revoked=1)
    [record] = branch.state.glob("trust-????????")
    sound = record.read_bytes()
    record.write_bytes(sound[:-1])
    wait_until(lambda: record.read_bytes() == sound)

    branch.stop()
    for copy in (record, record.with_suffix(".copy")):
        copy.write_bytes(b"" if emptied else sound[:-1] + bytes([sound[-1] ^ 1]))
    office.stop()
    branch.start(peers=[lost.start()]).wait_for_log("connected to the fleet")
    branch.stop()
    assert (
        "is damaged"
        in run_on(branch, "publish", office.folder / "maps-1", "--name", "notes", "--key", fleet.key, code=2).stderr
    )
    branch.start(peers=[office.start()])
    wait_until(lambda: record.read_bytes() == sound)


def test_a_laptop_that_is_restored_to_its_revoked_identity_ends_the_go(fleet, office):
    found = laptop(fleet, office, "found", "found")
    found.stop()
    run_on(office, "revoke", "found")
    backup = (found.state / "identity").rename(found.folder / "identity")
    shutil.copy(fleet.file, found.fleet.file)
    found.start(peers=[office])
    run_on(office, "fleet", "--wait", "--expect", 2)
    found.stop()
    run_on(office, "fleet", "--wait", "--expect", 2)
    backup.replace(found.state / "identity")
    found.start(peers=[office]).wait_for_log("has been revoked")
    whatever_it_gives = ["sh", "-c", '"$@"; :', "-"]
    wait_until(lambda: event_of(office, "fleet", "--expect", 2, under=whatever_it_gives)["verdict"] == "no_go")


def test_a_machine_that_heard_of_a_revocation_upholds_it_though_the_replacement_had_not(fleet, office, tmp_path):
    key = tmp_path / "new.key"
    box, branch, lost = (laptop(fleet, office, name, name) for name in ("box", "branch", "lost"))
    run_on(office, "revoke", OTHER)
    box.wait_for("trust", revoked=1)
    box.stop()
    lost.stop()
    run_on(office, "revoke", id_of(lost), id_of(box))
    branch.wait_for("trust", revoked=3)
    branch.stop()
    office.stop()
    run_on(box.start(), "key", "replace", key, "--keep", "maps", "--recovery", fleet.key.with_name("recovery.key"))
    for machine in (office, branch):
        machine.start(peers=[box]).wait_for("trust", replaced=1)
        machine.stop()
        assert set(revoked_on(machine)) == {OTHER, id_of(lost)}  # the recovery key has spoken for the box
    branch.start().wait_for("trust", replaced=1, revoked=2)
    branch.wait_for_log("stay shut out here")
    branch.stop()

    run_on(box, "admit", id_of(lost), "--key", key)
    branch.start(peers=[box]).wait_for("trust", replaced=1, revoked=1)
    assert revoked_on(branch) == [OTHER]


def test_a_trust_file_that_was_set_aside_counts_once_it_can_be_read(fleet, office):
    branch = laptop(fleet, office, "branch", "branch")
    run_on(office, "revoke", LOST)
    branch.wait_for("trust", revoked=1)
    branch.stop()
    office.stop()
    [record] = branch.state.glob("trust-????????")
    record.rename(f"{record}.damaged")
    assert revoked_on(branch) == [LOST]
    branch.start().wait_for("trust", revoked=1)


def test_an_older_stick_does_not_pass_for_the_repair_of_a_trust_file(fleet, office, tmp_path):
    branch = laptop(fleet, office, "branch", "branch")
    run_on(office, "revoke", OTHER)
    run_on(office, "export", tmp_path / "stick")
    run_on(office, "revoke", LOST)
    branch.wait_for("trust", revoked=2)
    branch.stop()
    [record] = branch.state.glob("trust-????????")
    record.write_bytes(record.read_bytes()[:-1])
    run_on(branch, "import", tmp_path / "stick", "--out", branch.out)
    refused = run_on(branch, "publish", office.folder / "maps-1", "--name", "notes", "--key", fleet.key, code=2)
    assert "is damaged" in refused.stderr


def test_a_replacement_names_the_machines_that_the_old_key_let_in_elsewhere(fleet, office, tmp_path):
    spy = "ef" * 32
    run_on(office, "revoke", LOST)
    run_on(office, "admit", OTHER)
    run_on(enrol(fleet, "thief"), "admit", spy, "--key", fleet.key, "--peer", office.address)
    said = run_on(office, "key", "replace", tmp_path / "new.key").stdout
    assert spy[:16] in said
    assert OTHER[:16] not in said


def test_a_second_revocation_holds_though_an_earlier_replacement_repeated_the_first(fleet, office, tmp_path):
    box, second, third = laptop(fleet, office, "box", "box"), tmp_path / "second.key", tmp_path / "third.key"
    run_on(office, "revoke", LOST)
    run_on(office, "key", "replace", second)
    run_on(office, "admit", LOST, "--key", second)
    box.wait_for("trust", replaced=1, revoked=0)
    box.stop()
    run_on(office, "revoke", LOST, "--key", second)
    office.stop()
    run_on(box.start(), "key", "replace", third, "--recovery", fleet.key.with_name("recovery.key"))
    office.start(peers=[box]).wait_for("trust", replaced=2)
    assert revoked_on(office) == [LOST]


def test_a_publisher_that_a_thief_has_revoked_still_signs_its_own_revocation_again(fleet, office, tmp_path):
    box, key = laptop(fleet, office, "box", "box"), tmp_path / "new.key"
    thief = laptop(fleet, office, "thief", "thief")
    run_on(office, "revoke", OTHER)
    run_on(office, "admit", LOST)
    box.wait_for("trust", members=4)
    box.stop()
    run_on(office, "revoke", LOST)
    run_on(thief, "revoke", id_of(office), "--key", fleet.key, "--peer", office.address)
    office.wait_for("trust", standing="revoked")
    thief.stop()
    office.stop()
    run_on(box.start(), "key", "replace", key, "--keep", "maps", "--recovery", fleet.key.with_name("recovery.key"))
    office.start(peers=[box]).wait_for("trust", replaced=1)
    publishing = ("publish", office.folder / "maps-1", "--name", "notes", "--key", key)
    assert id_of(office) in run_on(office, *publishing, code=2).stderr
    run_on(office, "admit", id_of(office), "--key", key)
    run_on(office, *publishing)
    assert revoked_on(office) == [LOST, OTHER]


def test_a_box_that_a_thief_has_revoked_still_gives_the_lost_laptop_nothing(fleet, office, tmp_path):
    lost, camp, signer = (laptop(fleet, office, name, name) for name in ("lost", "camp", "signer"))
    for machine in (lost, office):
        machine.stop()
    for machine in (lost, camp):
        run_on(signer, "revoke", id_of(machine), "--key", fleet.key, "--peer", camp.address)
    camp.wait_for("trust", revoked=2)
    signer.stop()
    camp.stop()
    run_on(office.start(), "key", "replace", tmp_path / "new.key")
    fleet.key = tmp_path / "new.key"
    publish(office, 2)
    camp.start(peers=[office]).wait_for("complete", version=2)
    office.stop()
    camp.wait_for("trust", replaced=1)
    assert revoked_on(camp) == [id_of(lost)]
    lost.start(peers=[camp]).wait_for("trust", replaced=1)
    wait_until(lambda: id_of(lost) in run_on(camp, "status").stdout)
    assert versions_on(lost) == {"maps": 1}


@pytest.mark.parametrize("hearer", ["peer", "command"])
def test_machines_that_a_thief_has_revoked_together_serve_each_other_after_the_replacement(
    fleet, office, tmp_path, hearer
):
    recovery = fleet.key.with_name("recovery.key")
    box, tent = (enrol(fleet, name).start(peers=[office]) for name in ("box", "tent"))
    for machine in (box, tent):
        machine.wait_for("complete")
    run_on(office, "admit", id_of(box), id_of(tent))
    for machine in (office, box, tent):
        machine.stop()
    thief = enrol(fleet, "thief").start()
    for victims in ([LOST], [id_of(box), id_of(tent), LOST]):
        run_on(thief, "revoke", *victims, "--key", fleet.key)
    for machine in (box, tent):
        machine.start(peers=[thief]).wait_for("trust", standing="revoked")
        machine.stop()
    thief.stop()
    run_on(office.start(), "key", "replace", tmp_path / "new.key")
    fleet.key = tmp_path / "new.key"
    publish(office, 2)
    if hearer == "command":
        run_on(box, "key", "add", tmp_path / "third.key", "--recovery", recovery, "--peer", office.address)
    box.start(peers=[office]).wait_for("complete", version=2)
    assert box.wait_for("trust", replaced=1)["revoked"] == 1
    for machine in (office, box):
        machine.stop()
    assert revoked_on(box) == [LOST]  # the first decision may have been the operator's
    tent.start(peers=[box.start()]).wait_for("complete", version=2)
