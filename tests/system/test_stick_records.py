"""The trust records that a stick carries."""

from operating import enrol, id_of, publish, run_on


def test_an_exporter_that_has_not_heard_of_a_revocation_leaves_it_on_the_stick(fleet, tmp_path):
    office = enrol(fleet, "office").start()
    publish(office, 1)
    lost, camp = (enrol(fleet, name).start(peers=[office]) for name in ("lost", "camp"))
    for machine in (lost, camp):
        machine.wait_for("complete")
        machine.stop()
    run_on(office, "revoke", id_of(lost), "--key", fleet.key)
    for exporter in (office, camp):
        run_on(exporter, "export", tmp_path / "stick")
    run_on(lost, "import", tmp_path / "stick", "--out", lost.out, code=2)
    new = enrol(fleet, "new", office.fleet.file)
    run_on(new, "import", tmp_path / "stick", "--out", new.out)


def test_a_label_that_a_machine_cannot_open_still_tells_it_of_a_replaced_key(fleet, tmp_path):
    office, thief, laptop = (enrol(fleet, name) for name in ("office", "thief", "laptop"))
    stick, new_key = tmp_path / "stick", tmp_path / "new.key"
    publish(thief, 1)
    run_on(thief, "export", stick)
    run_on(office.start(), "key", "replace", new_key, "--recovery", fleet.key.with_name("recovery.key"))
    office.fleet.key = new_key
    publish(office, 2, "--number", "2")
    run_on(office, "export", stick)
    assert "has been replaced" in run_on(laptop, "import", stick, "--out", laptop.out, code=2).stderr
    assert not (laptop.out / "maps").exists()
