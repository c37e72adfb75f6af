"""Which versions of the old key stay valid after `key replace`."""

from concurrent.futures import ThreadPoolExecutor

from harness import wait_until, write_random
from operating import enrol, event_of, publish, put_in_touch, run_on


def test_the_publishers_own_previous_version_can_still_be_gone_back_to(fleet, tmp_path):
    office, key = fleet.machine("office").start(), tmp_path / "new.key"
    for edition in (1, 2):
        publish(office, edition)
    wait_until(lambda: not list(office.state.glob("versions/*/maps@1")))
    run_on(office, "key", "replace", key)
    assert event_of(office, "rollback", "maps", 1, "--key", key)["content_of"] == 1


def test_keep_on_a_blank_spare_keeps_the_trial_and_the_version_for_the_rest(fleet, tmp_path):
    office = fleet.machine("office")
    publish(office, 1)
    box = enrol(fleet, "box").start(peers=[office.start()])
    box.wait_for("complete")
    publish(office, 2, "--to", "office")
    wait_until(lambda: any(event.get("version") == 2 for event in box.status()))
    office.stop()
    done = event_of(fleet.machine(), "key", "replace", tmp_path / "new.key", "--keep", "maps", "--peer", box.address)
    assert done["kept"] == ["maps v2", "maps v1"]
    enrol(fleet, "new").start(peers=[box]).wait_for("complete", version=1)


def test_a_key_that_is_replaced_while_the_files_are_read_signs_nothing(fleet, barrier, tmp_path):
    office, maps = fleet.machine("office").start(), write_random(tmp_path / "maps", 20_000)
    with ThreadPoolExecutor() as pool, barrier.before("read", maps) as reading:
        command = pool.submit(run_on, office, "publish", maps, "--name", "maps", code=2, under=barrier.under())
        reading.wait()
        run_on(office, "key", "replace", tmp_path / "new.key")
    assert "replaced meanwhile" in command.result().stderr


def test_a_version_from_before_another_keys_replacement_is_signed_anew_and_not_undone(fleet, tmp_path):
    office = fleet.machine("office").start()
    publish(office, 1)
    maps = publish(office, 2)
    second = event_of(office, "key", "add", tmp_path / "second.key")["id"]
    run_on(office, "key", "replace", tmp_path / "new.key", "--old", second[:16])
    assert "no record of what maps had" in run_on(put_in_touch(fleet, office), "rollback", "maps", code=2).stderr
    assert office.publish(maps)["version"] == 3


def test_an_export_of_the_publishers_own_older_version_stays_valid(fleet, tmp_path):
    office, stick = fleet.machine("office").start(), tmp_path / "stick"
    laptop = enrol(fleet, "laptop").start("--only", "notes", peers=[office])
    for edition in (1, 2, 3):
        publish(office, edition)
        if edition == 1:
            run_on(office, "export", stick)
    [first] = event_of(office, "key", "list")["publishers"]
    fleet.key = tmp_path / "spare.key"
    run_on(office, "key", "add", fleet.key)
    publish(office, 4)
    wait_until(lambda: not list(office.state.glob("versions/*/maps@1")))
    run_on(office, "key", "replace", tmp_path / "new.key", "--old", first)
    laptop.wait_for("trust", replaced=1)
    laptop.stop()
    (laptop.state / "passed").unlink()  # it has heard of no later version
    run_on(laptop, "import", stick, "--out", laptop.out)


def test_keep_does_not_cover_a_version_that_it_did_not_name(fleet, tmp_path):
    thief, key = enrol(fleet, "thief"), tmp_path / "new.key"
    publish(thief, 1)
    office = fleet.machine("office").start(peers=[thief.start()])
    office.wait_for("complete")
    thief.stop()
    publish(office, 2)
    assert event_of(office, "key", "replace", key, "--keep", "maps")["kept"] == ["maps v2"]
    assert "may be a thief's" in run_on(office, "rollback", "maps", 1, "--key", key, code=2).stderr


def test_a_thiefs_trial_is_dropped_without_the_version_for_the_rest(fleet, tmp_path):
    office = fleet.machine("office")
    publish(office, 1)
    thief = enrol(fleet, "thief").start(peers=[office.start()])
    thief.wait_for("complete")
    publish(thief, 2, "--to", "thief")
    wait_until(lambda: any(event.get("version") == 2 for event in office.status()))
    done = event_of(office, "key", "replace", tmp_path / "new.key", "--drop", "maps")
    assert (done["kept"], done["dropped"]) == (["maps v1"], ["maps v2"])


def test_own_versions_are_kept_though_a_colleague_has_signed_all_later_ones(fleet, tmp_path):
    office, laptop, stick = fleet.machine("office").start(), fleet.machine("laptop"), tmp_path / "stick"
    [first] = event_of(office, "key", "list")["publishers"]
    publish(office, 1)
    run_on(office, "export", stick)
    run_on(office, "key", "add", tmp_path / "branch.key")
    branch = enrol(fleet, "branch", key=tmp_path / "branch.key").start(peers=[office])
    branch.wait_for("complete")
    branch.wait_for("trust")
    for edition in (2, 3, 4):
        publish(branch, edition)
        office.wait_for("complete", version=edition)
    wait_until(lambda: not list(office.state.glob("versions/*/maps@1")))
    fleet.key = tmp_path / "new.key"
    run_on(office, "key", "replace", fleet.key, "--old", first)
    publish(office, 5, name="notes")
    run_on(office, "export", stick, "--name", "notes")
    run_on(laptop, "import", stick, "--out", laptop.out)
    assert (laptop.out / "maps").exists()


def test_a_new_office_numbers_on_from_the_version_that_it_dropped(fleet, tmp_path):
    lost, office, key = enrol(fleet, "lost"), fleet.machine("office"), tmp_path / "new.key"
    for edition in (1, 2):
        publish(lost, edition)
    run_on(office, "key", "replace", key, "--drop", "maps", "--peer", lost.start().address)
    assert event_of(office, "withdraw", "maps", "--key", key, "--dry-run")["version"] == 3
    assert event_of(office, "publish", lost.folder / "maps-1", "--name", "maps", "--key", key)["version"] == 3
