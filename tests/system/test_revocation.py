"""kestrel revoke and admit on a running fleet. The fault suite has partitions, restarts and restored disks."""

import shutil
import socket
import stat

import pytest
from harness import snapshot, wait_until
from operating import enrol, event_of, id_of, names, publish, run_on, versions_on


@pytest.fixture
def office(fleet):
    machine = fleet.machine("office")
    publish(machine, 1)
    return machine.start()


def laptop(fleet, office, name):
    machine = enrol(fleet, name).start(peers=[office])
    machine.wait_for("complete")
    return machine


def test_a_stolen_laptop_gets_no_later_version_or_view_and_does_not_count(fleet, office):
    honest, stolen = laptop(fleet, office, "honest"), laptop(fleet, office, "stolen")
    run_on(office, "fleet", "--wait", "--expect", 3)
    fleet.file.write_text("# Ask Amina before editing.\r\n" + fleet.file.read_text())
    done = event_of(office, "revoke", "Stolen")
    assert "Amina" in fleet.file.read_text()
    assert done["machines"] == [id_of(stolen)]
    assert sorted(done["listed"]) == sorted([id_of(office), id_of(honest)])
    assert stat.S_IMODE(fleet.file.stat().st_mode) == 0o600

    second = publish(office, 2)
    honest.wait_for("complete", version=2)
    assert snapshot(honest.out / "maps") == snapshot(second)
    stolen.wait_for_log("has been revoked")
    view = event_of(honest, "fleet", "--wait", "--expect", 2)  # with a fleet.toml from before
    assert names(view["peers"]) == ["honest", "office"]
    assert not event_of(stolen, "fleet", "--peer", office.address, "--timeout", 1, code=1)["reached"]
    assert versions_on(stolen) == {"maps": 1}


def test_the_stolen_files_admit_nobody_until_the_operator_does(fleet, office):
    stolen = laptop(fleet, office, "stolen")
    run_on(office, "revoke", id_of(stolen))
    unknown = enrol(fleet, "unknown", stolen.fleet.file).start(peers=[office])
    laptop(fleet, office, "new")
    unknown.wait_for_log(f"kestrel admit {id_of(unknown)}")
    view = wait_until(lambda: (it := event_of(office, "fleet", "--expect", 3, code=1))["waiting"] and it)
    assert (names(view["peers"]), names(view["waiting"])) == (["new", "office"], ["unknown"])
    assert versions_on(unknown) == {}

    assert "is revoked" in run_on(office, "admit", "unknown", id_of(stolen), code=2).stderr
    assert event_of(office, "admit", "unknown")["machines"] == [id_of(unknown)]
    unknown.wait_for("complete")


def test_one_that_waits_under_a_revoked_name_is_offered_by_its_id(fleet, office):
    cleared = laptop(fleet, office, "c3")
    run_on(office, "revoke", id_of(cleared))
    cleared.stop()
    (cleared.state / "identity").unlink()
    cleared.start(peers=[office]).wait_for_log("kestrel admit")
    new = id_of(cleared)
    view = wait_until(lambda: (it := event_of(office, "fleet", "--expect", 2, code=1))["waiting"] and it)
    assert f"Waiting for kestrel admit: c3 (with the id {new[:16]})" in view["summary"]
    assert f"run: kestrel admit {new}" in run_on(office, "admit", "c3", code=2).stderr
    assert event_of(office, "admit", new[:16])["machines"] == [new]


def test_a_laptop_that_only_a_first_contact_has_met_needs_no_visit(fleet):
    relay = enrol(fleet, "relay").start()
    sleeper = enrol(fleet, "sleeper").start(peers=[relay])
    wait_until(lambda: any(relay.state.glob("met-????????")))
    sleeper.kill()
    relay.stop()
    for cards in relay.state.glob("kept-*"):  # as after a month
        cards.unlink()
    office = fleet.machine("office").start(peers=[relay.start()])
    stolen = enrol(fleet, "stolen").start(peers=[relay])
    assert id_of(sleeper) in event_of(office, "revoke", id_of(stolen), "--peer", relay.address)["listed"]
    publish(office, 1)
    sleeper.start(peers=[relay]).wait_for("complete")


def test_a_machine_that_has_lost_its_records_serves_nobody_until_it_has_them_again(fleet, office):
    honest, stolen = laptop(fleet, office, "honest"), laptop(fleet, office, "stolen")
    stolen.stop()
    run_on(office, "revoke", id_of(stolen))
    publish(office, 2)
    honest.wait_for("complete", version=2)
    honest.stop()
    office.stop()
    for records in honest.state.glob("trust-*"):
        records.write_bytes(b"damaged")
    honest.start().wait_for_log("lacks the trust records")
    assert not event_of(stolen, "fleet", "--peer", honest.address, "--timeout", 1, code=1)["reached"]
    assert "trust records" in run_on(honest, "export", honest.folder / "stick", code=2).stderr
    assert "has not heard" in run_on(honest, "withdraw", "maps", "--key", fleet.key, code=2).stderr
    office.start(peers=[honest])
    publish(office, 3)
    honest.wait_for("complete", version=3)


def test_an_export_opens_only_for_members_and_carries_the_revocation(fleet, office, tmp_path):
    honest, stolen = laptop(fleet, office, "honest"), laptop(fleet, office, "stolen")
    honest.stop()
    stolen.stop()
    run_on(office, "revoke", id_of(stolen))
    second, stick = publish(office, 2), tmp_path / "stick"
    for _ in range(2):
        run_on(office, "export", stick)
    for outsider in (stolen, enrol(fleet, "unknown", stolen.fleet.file)):
        assert (
            "sealed for the fleet's members" in run_on(outsider, "import", stick, "--out", outsider.out, code=2).stderr
        )
    assert versions_on(stolen) == {"maps": 1}
    for member in (honest, enrol(fleet, "new")):
        run_on(member, "import", stick, "--out", member.out)
        assert snapshot(member.out / "maps") == snapshot(second)
        assert event_of(member, "key", "list")["revoked"] == [id_of(stolen)]


def test_a_broadcast_opens_only_for_members(fleet, lab):
    hub, hq, camp = lab.namespace(), lab.namespace(), lab.namespace()
    hub.add_switch("beam")
    hq.plug(hub, "beam", "192.168.7.1/24")
    camp.plug(hub, "beam", "192.168.7.2/24")
    listening = ("--no-lan", "--multicast", "239.74.0.1")
    office, silent, stolen = fleet.machine("office"), enrol(fleet, "silent"), enrol(fleet, "stolen")
    hq.start(office, *listening, "--broadcast", "1mbit")
    camp.start(silent, *listening, listen="0.0.0.0:0")
    camp.start(stolen, *listening, listen="0.0.0.0:0")
    run_on(office, "revoke", id_of(stolen), under=hq.enter)
    run_on(office, "admit", id_of(silent), under=hq.enter)
    publish(office, 1)
    silent.wait_for("complete")
    stolen.wait_for("trust", standing="revoked", members=2)
    assert versions_on(stolen) == {}


def test_an_unclear_name_or_a_dry_run_signs_nothing(fleet, office):
    twins = [enrol(fleet, name).start("--name", "twin", peers=[office]) for name in "ab"]
    for twin in twins:
        twin.wait_for("complete")
    wait_until(lambda: names(event_of(office, "fleet", "--wait", "--expect", 2)["peers"]).count("twin") == 2)
    before = fleet.file.read_text()
    refusal = run_on(office, "revoke", "twin", code=2).stderr
    assert all(id_of(twin)[:16] in refusal for twin in twins)
    assert "Would revoke twin" in run_on(office, "revoke", id_of(twins[0])[:16], "--dry-run").stdout
    assert (fleet.file.read_text(), event_of(office, "key", "list")["revoked"]) == (before, [])


def test_a_publisher_that_was_restored_from_before_a_revocation_signs_nothing(fleet, office, tmp_path):
    office.stop()
    assert "nobody to ask" in run_on(office, "revoke", "any", code=2).stderr
    backup = fleet.machine("backup")
    shutil.copytree(office.state, backup.state, symlinks=True, ignore=shutil.ignore_patterns("control*"))
    run_on(office.start(), "revoke", "ab" * 32)
    assert "has not heard of a revocation" in run_on(backup, "withdraw", "maps", code=2).stderr


def test_a_trial_goes_on_without_a_revoked_laptop_and_its_promotion_rests_on_the_revocation(fleet, office, tmp_path):
    stolen = laptop(fleet, office, "stolen")
    publish(office, 2, "--to", "office", "--to", "stolen")
    run_on(office, "fleet", "--wait", "--expect", 2)
    with socket.socket(type=socket.SOCK_DGRAM) as mute:
        mute.bind(("127.0.0.1", 0))
        contact = f"127.0.0.1:{mute.getsockname()[1]}"
        assert event_of(office, "revoke", id_of(stolen), "--peer", contact)["silent_contacts"] == [contact]
    assert names(event_of(office, "fleet", "--wait", "--expect", 1)["revoked"]) == ["stolen"]
    run_on(office, "promote", "maps")
    office.stop()
    for records in office.state.glob("trust-*"):
        records.unlink()
    assert "has not heard of a revocation" in run_on(office, "export", tmp_path / "stick", code=2).stderr
