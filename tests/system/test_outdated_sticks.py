"""An import succeeds only if the machine then has the newest version that it knows of each bundle on the stick."""

import shutil

import pytest
from harness import events_in, kestrel, snapshot, wait_until
from operating import publish, run_on, versions_on


@pytest.fixture
def behind(fleet, tmp_path):
    """The laptop has v1 of maps, and has only heard of v3. The stick has v2, and another bundle."""
    office, laptop = fleet.machine("office"), fleet.machine("laptop")
    publish(office, 1)
    laptop.start(peers=[office.start()]).wait_for("complete")
    kestrel("pause", "--config", "/dev/null", "--state", laptop.state)
    second = publish(office, 2)
    publish(office, 4, name="notes")
    run_on(office, "export", tmp_path / "stick")
    publish(office, 3)
    wait_until(lambda: versions_on(laptop)["maps"] == 3, "status to show the new version")
    laptop.stop()
    return office, laptop, second


def test_an_older_version_is_installed_and_the_newest_is_named_until_a_stick_brings_it(behind, tmp_path):
    office, laptop, second = behind
    for _ in range(2):
        result = run_on(laptop, "import", tmp_path / "stick", "--out", laptop.out, "--json", code=1)
        completed = {it["name"]: it["version"] for it in events_in(result.stdout) if it["event"] == "complete"}
        assert completed == {"maps": 2, "notes": 1}
        assert "maps v3" in result.stderr
        assert snapshot(laptop.out / "maps") == snapshot(second)
    laptop.verify(code=1)
    run_on(office, "export", tmp_path / "stick")
    run_on(laptop, "import", tmp_path / "stick", "--out", laptop.out)
    laptop.verify()


def test_a_bundle_that_is_not_asked_of_the_stick_fails_no_import(behind, tmp_path):
    _, laptop, _ = behind
    run_on(laptop, "import", tmp_path / "stick/notes-v1.kestrel", "--out", laptop.out)
    run_on(laptop, "import", tmp_path / "stick", "--out", laptop.out, "--only", "notes")


@pytest.mark.parametrize(("newest_is_whole", "code"), [(True, 0), (False, 1)])
def test_an_export_that_is_passed_over_fails_only_a_machine_that_is_behind(fleet, tmp_path, newest_is_whole, code):
    office, laptop = fleet.machine("office"), fleet.machine("laptop")
    publish(office, 1)
    publish(office, 3, name="notes")
    run_on(office, "export", tmp_path / "old")
    publish(office, 2)
    run_on(office, "export", tmp_path / "new", "--name", "maps")
    if not newest_is_whole:
        largest = max(
            (path for path in (tmp_path / "new").rglob("*") if path.is_file()), key=lambda it: it.stat().st_size
        )
        largest.write_bytes(largest.read_bytes()[:-1000] + bytes(1000))
    run_on(laptop, "import", tmp_path / "new", "--out", laptop.out, code=code)
    run_on(laptop, "import", tmp_path / "old", "--out", laptop.out, code=code)
    laptop.verify(code=code)


def test_a_machine_that_has_lost_its_state_gives_the_true_reason_for_refusing_an_old_stick(fleet, tmp_path):
    office, laptop = fleet.machine("office"), fleet.machine("laptop")
    for number in (1, 2):
        newest = publish(office, number)
        run_on(office, "export", tmp_path / f"stick{number}")
        run_on(laptop, "import", tmp_path / f"stick{number}", "--out", laptop.out)
    shutil.rmtree(laptop.state)
    said = run_on(laptop, "import", tmp_path / "stick1", "--out", laptop.out, code=2).stderr.splitlines()
    assert "version 2 of maps" in said[-1]
    assert all("whether" in line for line in said if "added or changed" in line)
    assert snapshot(laptop.out / "maps") == snapshot(newest)
