"""A stick carries every version that some machine needs, and each counts even where it is not installed."""

import subprocess

import pytest
from harness import KESTREL, snapshot, write_random
from operating import publish, run_on


@pytest.mark.parametrize(
    ("exporting", "importing", "code"), [([], ["--only", "other"], 0), (["--update"], [], 1)], ids=["only", "update"]
)
def test_a_version_that_is_not_installed_still_withdraws_an_earlier_one(fleet, tmp_path, exporting, importing, code):
    office, laptop = fleet.machine("office"), fleet.machine("laptop")
    secret = publish(office, 1).read_bytes()
    run_on(office, "export", tmp_path / "first")
    run_on(laptop, "import", tmp_path / "first", "--out", laptop.out)
    run_on(office, "withdraw", "maps")
    for seed, name in [(2, "maps"), (3, "maps"), (4, "other")]:
        publish(office, seed, name=name)
    run_on(office, "export", tmp_path / "second", *exporting)
    run_on(laptop, "import", tmp_path / "second", "--out", laptop.out, *importing, code=code)
    assert secret not in [path.read_bytes() for path in laptop.out.rglob("*") if path.is_file()]


def test_a_trial_for_others_withdraws_a_version_and_keeps_out_none(fleet, tmp_path):
    office, laptop = fleet.machine("office"), fleet.machine("laptop")
    importing = ["--out", laptop.out, "--name", "laptop"]
    publish(office, 1)
    run_on(office, "export", tmp_path / "first")
    run_on(laptop, "import", tmp_path / "first", *importing)
    run_on(office, "withdraw", "maps")
    general = publish(office, 2)
    publish(office, 3, "--to", "canary")
    run_on(office, "export", tmp_path / "second")
    run_on(laptop, "import", next(tmp_path.glob("second/maps-v4*")), *importing, code=2)
    assert not (laptop.out / "maps").exists()
    run_on(laptop, "import", tmp_path / "second", *importing)
    assert snapshot(laptop.out / "maps") == snapshot(general)
    laptop.verify()
    run_on(laptop, "export", tmp_path / "third")


@pytest.mark.parametrize("edited", [False, True])
def test_the_version_that_it_withdraws_is_told_of_only_while_a_file_is_left(fleet, tmp_path, edited):
    office, laptop = fleet.machine("office"), fleet.machine("laptop")
    importing = ["--out", laptop.out, "--name", "laptop"]
    publish(office, 1)
    publish(office, 2, name="notes")
    run_on(office, "export", tmp_path / "first")
    run_on(laptop, "import", tmp_path / "first", *importing)
    if edited:
        (laptop.out / "maps").write_text("mine")
    run_on(office, "withdraw", "maps")
    publish(office, 3, "--to", "canary")
    run_on(office, "export", tmp_path / "second")
    run_on(laptop, "import", next(tmp_path.glob("second/maps-v3*")), *importing, code=2)
    told = [event for event in laptop.status() if (event["event"], event["name"]) == ("status", "maps")]
    assert [(event["saved_bytes"], "_versions/maps" in event["problem"]) for event in told] == [(0, True)] * edited
    laptop.verify(code=int(edited))


@pytest.mark.parametrize(("calls", "path"), [("unlink rename", "maps"), ("unlink", "_versions/maps/*/maps*")])
def test_so_it_is_after_an_import_that_is_cut_short(fleet, barrier, tmp_path, calls, path):
    office, laptop = fleet.machine("office"), fleet.machine("laptop")
    publish(office, 1)
    publish(office, 2, name="notes")
    run_on(office, "export", tmp_path / "first")
    run_on(laptop, "import", tmp_path / "first", "--out", laptop.out)
    run_on(office, "withdraw", "maps")
    publish(office, 3, "--to", "canary")
    run_on(office, "export", tmp_path / "second")
    command = [KESTREL, "import", next(tmp_path.glob("second/maps-v3*")), *laptop.places[:6], "--out", laptop.out]
    with barrier.before(calls, laptop.out / path) as removal, subprocess.Popen(command, env=barrier.env()) as process:
        removal.wait()
        process.kill()
    assert "withdrawn" in laptop.status()[0]["problem"]
    laptop.verify(code=1)
    subprocess.run(command, check=False)
    laptop.verify()


def test_a_trials_machine_exports_the_version_for_the_rest_or_says_that_it_cannot(fleet, tmp_path):
    office, canary, late, far = (fleet.machine(name) for name in ("office", "canary", "late", "far"))
    general = publish(office, 1)
    canary.start(peers=[office.start()]).wait_for("complete")
    publish(office, 2, "--to", "canary", "--to", "late")
    for machine in (canary, late.start(peers=[office])):
        machine.wait_for("complete", version=2)
    assert "outside the trial" in run_on(late, "export", tmp_path / "short", code=1).stderr
    run_on(canary, "export", tmp_path / "stick")
    run_on(far, "import", tmp_path / "stick", "--out", far.out)
    assert snapshot(far.out / "maps") == snapshot(general)


@pytest.mark.parametrize(("machine", "code"), [("laptop", 1), ("canary", 0)])
def test_a_trial_makes_up_for_a_damaged_export_only_on_its_own_machines(fleet, tmp_path, machine, code):
    office, laptop, stick = fleet.machine("office"), fleet.machine(machine), tmp_path / "stick"
    publish(office, 1)
    publish(office, 2, "--to", "canary")
    publish(office, 3, name="notes")
    run_on(office, "export", stick)
    (stick / "maps-v1.kestrel/head").unlink()
    run_on(laptop, "import", stick, "--out", laptop.out, "--name", machine, code=code)


def test_an_update_for_other_machines_fails_no_import(fleet, tmp_path):
    office, laptop = fleet.machine("office"), fleet.machine("laptop")
    folder = write_random(tmp_path / "maps/roads", 500_000).parent
    for number in range(1, 12):
        (folder / "edition").write_text(str(number))
        office.publish(folder)
        if number == 9:
            run_on(office, "export", tmp_path / "first")
    for since in (9, 10):  # the second has the first name
        run_on(office, "export", tmp_path / "second", "--since", since)
    for stick in ("first", "second"):
        run_on(laptop, "import", tmp_path / stick, "--out", laptop.out)
    assert snapshot(laptop.out / "maps") == snapshot(folder)


@pytest.mark.parametrize("fault", ["edited", "away"])
def test_a_copy_that_an_export_finds_to_differ_stops_counting_though_no_peer_runs(fleet, tmp_path, fault):
    office, laptop = fleet.machine("office"), fleet.machine("laptop")
    publish(office, 1)
    run_on(office, "export", tmp_path / "first")
    run_on(laptop, "import", tmp_path / "first", "--out", laptop.out)
    if fault == "edited":
        write_random(laptop.out / "maps", 20_000, seed=2)
    else:
        laptop.out.rename(tmp_path / "away")
    run_on(laptop, "export", tmp_path / "second", under=["sh", "-c", '! "$@"', "-"])
    assert laptop.status()[0]["complete"] == (fault == "away")
    if fault == "edited":
        run_on(laptop, "import", tmp_path / "first", "--out", laptop.out)
    else:
        (tmp_path / "away").rename(laptop.out)
    run_on(laptop, "export", tmp_path / "second")


def test_a_bare_mount_point_is_no_such_finding(fleet, tmp_path):
    office, roads = fleet.machine("office"), write_random(tmp_path / "drive/roads", 1000)
    office.publish(roads.parent)
    for path in office.state.glob("versions/*/snapshot*"):
        path.unlink()
    away = roads.rename(tmp_path / "away")
    run_on(office, "export", tmp_path / "stick", under=["sh", "-c", '! "$@"', "-"])
    away.rename(roads)
    assert office.status()[0]["complete"]
    run_on(office, "export", tmp_path / "stick")


@pytest.mark.parametrize(("publishing", "exporting"), [(["--to", "canary"], []), ([], ["--update"])])
def test_an_outdated_trial_or_update_that_was_cut_short_fails_no_import(fleet, tmp_path, publishing, exporting):
    office, laptop, stick = fleet.machine("office"), fleet.machine("laptop"), tmp_path / "stick"
    publish(office, 1)
    publish(office, 2, *publishing)
    run_on(office, "export", stick, *exporting)
    next(stick.glob("maps-v2.*.kestrel/head")).unlink()
    publish(office, 3)
    run_on(office, "export", stick)
    run_on(laptop, "import", stick, "--out", laptop.out)
