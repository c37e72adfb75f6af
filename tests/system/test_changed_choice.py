"""A machine whose name or --only no longer fits what it holds, or has begun to fetch."""

import shutil

from harness import kestrel, snapshot, wait_until
from operating import enrol, id_of, publish, run_on


def sign(machine, command, *options):
    run_on(machine, command, "maps", "--key", machine.fleet.key, *options)


def skipped(machine):
    return [event["version"] for event in machine.status() if event["event"] == "skipped"]


def test_a_renamed_laptop_leaves_a_trial_that_it_had_begun(fleet):
    office, laptop = fleet.machine("office"), fleet.machine("canary")
    first = publish(office, 1)
    laptop.start(peers=[office.start()]).wait_for("complete")
    kestrel("pause", "--config", "/dev/null", "--state", laptop.state)
    publish(office, 2, "--to", "canary")
    wait_until(lambda: laptop.status()[0]["version"] == 2, "the trial's record")
    laptop.stop()
    assert laptop.start("--name", "field", "--exit-when-complete", peers=[office]).wait_for_exit() == 0
    assert snapshot(laptop.out / "maps") == snapshot(first)
    assert skipped(laptop) == [2]
    laptop.verify()


def test_whoever_holds_a_trial_takes_its_rollback_but_not_the_next_trial(fleet):
    office, branch = fleet.machine("office"), fleet.machine("branch")
    first = publish(office, 1)
    branch.start(peers=[office.start()]).wait_for("complete")
    publish(branch, 2, "--to", "canary")
    branch.wait_for("complete", version=2)
    wait_until(lambda: skipped(office) == [2])
    sign(office, "rollback")
    branch.wait_for("complete", version=3)
    publish(office, 3, "--to", "canary")
    wait_until(lambda: skipped(branch) == [4])
    assert snapshot(branch.out / "maps") == snapshot(first)


def test_the_publisher_of_a_trial_serves_the_rest_a_version_that_it_had_only_fetched(fleet, tmp_path):
    office, branch, new = map(fleet.machine, ("office", "branch", "new"))
    first = publish(office, 1)
    branch.start(peers=[office.start()]).wait_for("complete")
    office.stop()
    for number in (2, 3, 4):
        publish(branch, number, "--to", "canary")
        branch.wait_for("complete", version=number)
    new.start(peers=[branch]).wait_for("complete")
    far = fleet.machine("far")
    run_on(branch, "export", tmp_path / "stick")
    run_on(far, "import", tmp_path / "stick", "--out", far.out)
    assert snapshot(new.out / "maps") == snapshot(far.out / "maps") == snapshot(first)


def test_a_stick_with_a_trial_carries_the_withdrawal_for_the_rest(fleet, tmp_path):
    office, canary, far = map(fleet.machine, ("office", "canary", "far"))
    publish(office, 1)
    run_on(office, "export", tmp_path / "stick")
    run_on(far, "import", tmp_path / "stick", "--out", far.out)
    sign(office, "withdraw")
    publish(office, 3, "--to", "canary")
    assert canary.start("--exit-when-complete", peers=[office.start()]).wait_for_exit() == 0
    run_on(canary, "export", tmp_path / "stick")
    run_on(far, "import", tmp_path / "stick", "--out", far.out)
    assert not (far.out / "maps").exists()


def test_a_publisher_that_leaves_its_bundle_out_offers_no_outdated_or_withdrawn_version(fleet, tmp_path):
    office, branch = fleet.machine("office"), fleet.machine("branch")
    publish(office, 1)
    publish(office, 1, name="orders")
    branch.start(peers=[office.start()]).wait_for("complete", name="maps")
    publish(branch, 2)
    for machine in (office, branch):
        machine.wait_for("complete", version=2)
    branch.stop()
    publish(office, 3)
    branch.start("--only", "orders", peers=[office])
    wait_until(lambda: skipped(branch) == [3])
    assert "left out" in run_on(branch, "export", tmp_path / "stick", "--name", "maps", code=2).stderr
    branch.stop()
    sign(office, "withdraw")
    publish(office, 5)
    branch.start("--only", "orders", peers=[office])
    wait_until(lambda: not (branch.out / "maps").exists(), "the removal")


def test_a_bundle_that_is_left_out_is_withdrawn_though_the_state_folder_was_lost(fleet):
    office, laptop = fleet.machine("office"), fleet.machine("laptop")
    publish(office, 1)
    laptop.start(peers=[office.start()]).wait_for("complete")
    laptop.stop()
    shutil.rmtree(laptop.state)
    sign(office, "withdraw")
    laptop.start("--only", "orders", peers=[office]).wait_for("withdrawn")
    assert not (laptop.out / "maps").exists()
    assert not list(laptop.out.glob("_versions/maps/*/maps"))


def test_import_refuses_what_the_machine_heard_withdrawn_while_it_left_the_bundle_out(fleet, tmp_path):
    office, laptop = fleet.machine("office"), fleet.machine("laptop")
    publish(office, 1)
    run_on(office, "export", tmp_path / "stick")
    sign(office, "withdraw")
    publish(office, 1, name="orders")
    assert laptop.start("--only", "orders", "--exit-when-complete", peers=[office.start()]).wait_for_exit() == 0
    refusal = run_on(laptop, "import", tmp_path / "stick", "--out", laptop.out, "--only", "maps", code=2).stderr
    assert "version 2" in refusal
    assert not (laptop.out / "maps").exists()


def test_import_passes_over_an_outdated_export_that_a_new_machine_cannot_open(fleet, tmp_path):
    office = enrol(fleet, "office").start()
    lost = enrol(fleet, "lost").start(peers=[office])
    publish(office, 1)
    lost.wait_for("complete")
    other = enrol(fleet, "other").start(peers=[office])
    other.wait_for("complete")
    run_on(office, "revoke", id_of(lost), "--key", fleet.key)
    publish(office, 2)
    run_on(office, "export", tmp_path / "stick")
    run_on(office, "revoke", id_of(other), "--key", fleet.key)
    newest = publish(office, 3)
    run_on(office, "export", tmp_path / "stick")
    new = enrol(fleet, "new", office.fleet.file)
    run_on(new, "import", tmp_path / "stick", "--out", new.out)
    assert snapshot(new.out / "maps") == snapshot(newest)


def test_import_goes_by_the_name_of_a_peer_that_has_heard_of_no_trial(fleet, tmp_path):
    office, laptop = fleet.machine("office"), fleet.machine("canary")
    laptop.start().stop()
    publish(office, 1)
    trial = publish(office, 2, "--to", "canary")
    run_on(office, "export", tmp_path / "stick")
    run_on(laptop, "import", tmp_path / "stick", "--out", laptop.out)
    assert snapshot(laptop.out / "maps") == snapshot(trial)
