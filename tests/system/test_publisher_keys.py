"""kestrel key add, key replace and key init, on a running fleet."""

import tarfile

from harness import snapshot, write_random
from operating import enrol, event_of, id_of, publish, run_on, versions_on, without_recovery_key

HIGHEST = 2**53 - 1


def test_a_second_publisher_publishes_and_revokes_with_its_own_key(fleet, tmp_path):
    office = fleet.machine("office").start()
    key = tmp_path / "second.key"
    branch, laptop = enrol(fleet, "branch", key=key).start(peers=[office]), enrol(fleet, "laptop").start(peers=[office])
    publish(office, 1)
    branch.wait_for("complete")
    assert not event_of(office, "key", "add", key)["new_fleet_file"]
    assert "already exists" in run_on(office, "key", "add", key, code=2).stderr
    branch.wait_for("trust", publishers=2)
    second = publish(branch, 2)
    laptop.wait_for("complete", version=2)
    laptop.stop()
    laptop.verify()
    laptop.start(peers=[office]).wait_for("complete", version=2)

    run_on(laptop, "export", tmp_path / "stick")
    far = enrol(fleet, "far")
    run_on(far, "import", tmp_path / "stick", "--out", far.out)
    assert snapshot(far.out / "maps") == snapshot(second)
    run_on(branch, "revoke", id_of(laptop), "--key", key)
    office.wait_for("trust", revoked=1)


def test_replacing_a_stolen_key_undoes_what_the_thief_did_with_it(fleet, tmp_path):
    office = enrol(fleet, "office").start()
    laptop, thief = (enrol(fleet, name).start(peers=[office]) for name in ("laptop", "thief"))
    notes = publish(office, 1, name="notes")
    publish(thief, 2, "--number", HIGHEST)
    for machine in (office, laptop):
        machine.wait_for("complete", version=HIGHEST)
    run_on(thief, "export", tmp_path / "stick", "--name", "maps")
    run_on(thief, "revoke", id_of(laptop), "--key", fleet.key, "--peer", office.address)
    office.wait_for("trust", revoked=1)

    key = tmp_path / "new.key"
    replace = ("key", "replace", key, "--recovery", fleet.key.with_name("recovery.key"))
    assert f"maps v{HIGHEST}" in run_on(office, *replace, code=2).stderr
    assert not key.exists()
    done = event_of(office, *replace, "--drop", "maps")
    assert (done["kept"], done["revoked"]) == (["notes v1"], [id_of(laptop)])
    assert "has been replaced" in run_on(office, "withdraw", "maps", "--key", fleet.key, code=2).stderr

    new = enrol(fleet, "new", office.fleet.file)
    assert "may be a thief's" in run_on(new, "import", tmp_path / "stick", "--out", new.out, code=2).stderr
    new.start(peers=[office]).wait_for("complete", name="notes")
    assert snapshot(new.out / "notes") == snapshot(notes)
    new.stop()
    assert "has been replaced" in run_on(new, "import", tmp_path / "stick", "--out", new.out, code=2).stderr
    assert versions_on(new) == {"notes": 1}

    run_on(office, "admit", id_of(laptop), "--key", key)
    office.fleet.key = key
    maps = publish(office, 3)
    laptop.wait_for("complete", version=HIGHEST + 1)
    assert snapshot(laptop.out / "maps") == snapshot(maps)
    assert "may be a thief's" in run_on(office, "rollback", "maps", "--key", key, code=2).stderr


def test_a_dropped_version_prevents_a_go_until_it_is_signed_again(fleet, tmp_path):
    office = fleet.machine("office")
    maps = publish(office, 1)
    office.start().wait_for("complete")
    run_on(office, "key", "replace", tmp_path / "new.key", "--drop", "maps")
    assert [peer["state"] for peer in event_of(office, "fleet", "--expect", 1, code=1)["peers"]] == ["untrusted"]
    assert event_of(office, "publish", maps, "--name", "maps", "--key", tmp_path / "new.key")["version"] == 2
    run_on(office, "fleet", "--wait", "--expect", 1)


def test_a_fleet_of_an_earlier_release_gets_its_recovery_key_in_place(fleet, tmp_path):
    without_recovery_key(fleet)
    earlier = fleet.file.read_text()
    office = fleet.machine("office").start()
    laptop = enrol(fleet, "laptop", key=tmp_path / "second.key").start(peers=[office])
    run_on(office, "key", "init")
    laptop.wait_for("trust")
    assert "already" in run_on(laptop, "key", "init", "--key", fleet.key, code=2).stderr
    run_on(office, "key", "add", laptop.fleet.key)
    laptop.wait_for("trust", publishers=2)
    publish(laptop, 1)
    office.wait_for("complete")
    assert laptop.fleet.file.read_text() == earlier


def test_only_this_fleets_recovery_key_changes_keys(fleet, make_fleet, tmp_path):
    office = fleet.machine("office")
    for wrong in (fleet.key, make_fleet().key.with_name("recovery.key")):
        assert "recovery" in run_on(office, "key", "add", tmp_path / "new", "--recovery", wrong, code=2).stderr
    assert not (tmp_path / "new").exists()


def test_a_copy_of_the_recovery_key_is_not_published_though_the_original_is_offline(fleet, tmp_path):
    office, recovery = fleet.machine("office"), fleet.key.with_name("recovery.key")
    folder = write_random(tmp_path / "maps/north", 1000).parent
    with tarfile.open(folder / "backup.tar.gz", "w:gz") as archive:
        archive.add(recovery, "anything")
    recovery.unlink()
    assert "backup.tar.gz" in run_on(office, "publish", folder, "--name", "maps", code=2).stderr
