"""A signed head on a stick counts as one from the network does, whether or not `import` can use its files."""

import pytest
from harness import snapshot, wait_until
from operating import event_of, publish, run_on
from watching import own_cache  # noqa: F401


def take(machine, stick, *options, code=0):
    return run_on(machine, "import", stick, "--out", machine.out, *options, code=code)


def run_until_recorded(machine, number):
    machine.start()
    wait_until(lambda: any(it.with_name("ledger").exists() for it in machine.state.glob(f"versions/*/maps@{number}")))
    machine.stop()


def objects(machine):
    return any("ignored" in (event.get("obstacle") or "") for event in machine.status())


@pytest.mark.parametrize("one_stick", [False, True])
@pytest.mark.parametrize("late_one", ["withdrawal", "fix"])
def test_a_publication_that_comes_too_late_prevents_a_go(fleet, tmp_path, late_one, one_stick):
    office, branch, laptop = (fleet.machine(name) for name in ("office", "branch", "laptop"))
    first, newest, late = (tmp_path / name for name in ("first", "newest", "late"))
    publish(office, 1)
    run_on(office, "export", first)
    take(branch, first)
    for seed in (2, 3):
        publish(office, seed)
    run_on(office, "export", newest)
    if late_one == "fix":
        publish(branch, 12)
    else:
        run_on(branch, "withdraw", "maps")
    run_on(branch, "export", late)
    if one_stick:
        (newest / "maps-v3.kestrel").rename(late / "maps-v3.kestrel")
        take(laptop, late)
    else:
        take(laptop, newest)
        take(laptop, first, code=2)
        assert not objects(laptop)
        take(laptop, late, code=2 if late_one == "fix" else 0)
    assert objects(laptop)
    assert (laptop.out / "maps").exists() == (late_one == "fix")
    laptop.start().wait_for_log("the fleet ignored")
    laptop.wait_for("complete" if late_one == "fix" else "withdrawn")
    verdict = event_of(laptop, "fleet", "--peer", laptop.address, "--live", "--expect", 1, code=1)
    assert "publication_ignored" in verdict["reasons"]


def test_a_publisher_goes_on_from_a_trial_for_others(fleet, tmp_path):
    office, branch, canary = (fleet.machine(name) for name in ("office", "branch", "canary"))
    publish(office, 1)
    for seed in (2, 3):
        publish(office, seed, "--to", "canary")
    run_on(office, "export", tmp_path / "first")
    take(canary, tmp_path / "first", "--name", "canary")
    take(branch, tmp_path / "first", "--name", "branch")
    branch.verify()
    assert event_of(branch, "withdraw", "maps")["version"] == 4
    run_on(branch, "export", tmp_path / "second")
    take(canary, tmp_path / "second", "--name", "canary")
    assert not (canary.out / "maps").exists()
    assert not objects(canary)


@pytest.mark.parametrize("peer_runs", [False, True])
@pytest.mark.parametrize(
    ("exporting", "importing"), [([], ["--only", "other"]), (["--update"], [])], ids=["only", "update"]
)
def test_a_withdrawal_is_remembered_without_the_bundle(fleet, tmp_path, exporting, importing, peer_runs):
    office, laptop = fleet.machine("office"), fleet.machine("laptop")
    publish(office, 1)
    run_on(office, "export", tmp_path / "old")
    run_on(office, "withdraw", "maps")
    publish(office, 3)
    newest = publish(office, 4)
    run_on(office, "export", tmp_path / "new", *exporting)
    take(laptop, tmp_path / "new", *importing, code=2)
    if peer_runs:
        run_until_recorded(laptop, 4)
    assert "already knows version 4" in take(laptop, tmp_path / "old", code=2).stderr
    assert not (laptop.out / "maps").exists()
    run_on(office, "export", tmp_path / "whole")
    take(laptop, tmp_path / "whole")
    assert snapshot(laptop.out / "maps") == snapshot(newest)


@pytest.mark.parametrize("peer_runs", [False, True])
def test_a_refused_update_is_told_of_and_costs_no_copy(fleet, tmp_path, peer_runs):
    office, laptop, other = (fleet.machine(name) for name in ("office", "laptop", "other"))
    editions = []
    for number in (1, 2, 3):
        editions.append(snapshot(publish(office, number)))
        run_on(office, "export", tmp_path / f"v{number}", "--update")
    take(laptop, tmp_path / "v1")
    take(laptop, tmp_path / "v3", code=2)
    if peer_runs:
        run_until_recorded(laptop, 3)
    assert [(it["version"], it["complete"], it["older_version"]) for it in laptop.status()] == [(3, False, 1)]
    laptop.verify(code=1)
    assert "only v1 can be exported" in run_on(laptop, "export", tmp_path / "copy", code=1).stderr
    take(other, tmp_path / "copy")
    assert snapshot(other.out / "maps") == snapshot(laptop.out / "maps") == editions[0]
    for number in (1, 2, 3):
        take(laptop, tmp_path / f"v{number}", code=int(number < 3))
        assert snapshot(laptop.out / "maps") == editions[number - 1]
    laptop.verify()


def test_a_bundle_that_one_import_leaves_out_stays_as_it_was(fleet, tmp_path):
    office, laptop = fleet.machine("office"), fleet.machine("laptop")
    publish(office, 1)
    run_on(office, "export", tmp_path / "first")
    take(laptop, tmp_path / "first")
    newest = publish(office, 2)
    publish(office, 3, name="other")
    run_on(office, "export", tmp_path / "second")
    take(laptop, tmp_path / "second", "--only", "other")
    laptop.verify()
    run_on(laptop, "export", tmp_path / "copy", "--name", "maps")
    take(laptop, tmp_path / "second")
    assert snapshot(laptop.out / "maps") == snapshot(newest)
