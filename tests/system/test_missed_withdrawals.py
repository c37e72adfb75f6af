"""A laptop that was off keeps its version as the previous one, unless a withdrawal may have come in between."""

import shutil

import pytest
from harness import write_random
from operating import enrol, publish, run_on, versions_on


def test_a_withdrawal_reaches_an_untrusted_version_with_a_higher_number(fleet, tmp_path):
    office, laptop, lost = (enrol(fleet, name) for name in ("office", "laptop", "lost"))
    lost.publish(maps := write_random(tmp_path / "maps", 3_000_000), "maps", "--number", 4)
    laptop.start(peers=[lost.start()]).wait_for("complete")
    edited = bytearray(maps.read_bytes())
    edited[::3000] = bytes(1000)
    (maps := tmp_path / "edited").write_bytes(edited)
    lost.publish(maps)
    laptop.wait_for("complete", version=5)
    withdrawn = (laptop.out / "maps").resolve()
    lost.kill()
    laptop.stop()
    shutil.copytree(lost.state / "patches", laptop.state / "patches", dirs_exist_ok=True)  # as on a thin link
    [patch] = laptop.state.glob("patches/maps/*/data")
    office.start().fleet.key = tmp_path / "new.key"
    run_on(office, "key", "replace", office.fleet.key, "--recovery", fleet.key.with_name("recovery.key"))
    publish(office, 2)
    run_on(office, "withdraw", "maps", "--key", office.fleet.key)
    publish(office, 3)
    shutil.copy(office.fleet.file, laptop.fleet.file)
    assert laptop.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
    assert not withdrawn.exists()
    assert not patch.exists()


def test_and_a_version_that_a_publisher_with_no_records_has_passed_over(fleet):
    office, laptop = fleet.machine("office"), fleet.machine("laptop")
    publish(office, 1)
    assert laptop.start("--exit-when-complete", peers=[office.start()]).wait_for_exit() == 0
    withdrawn = (laptop.out / "maps").resolve()
    run_on(office, "withdraw", "maps", "--key", fleet.key)
    office.stop()
    shutil.rmtree(office.state)
    publish(office, 2, "--number", 10)
    assert laptop.start("--exit-when-complete", peers=[office.start()]).wait_for_exit() == 0
    assert not withdrawn.exists()


@pytest.mark.parametrize("case", ["untouched", "edited", "the branch's files again", "its record deleted"])
def test_a_withdrawal_that_a_colleague_missed_is_upheld_by_the_next_publication(fleet, case):
    office, laptop, branch = fleet.machine("office").start(), enrol(fleet, "laptop"), enrol(fleet, "branch")
    publish(office, 1)
    for machine in (laptop, branch):
        assert machine.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
    first = (laptop.out / "maps").resolve()
    if case == "edited":
        first.write_text("a patient")
    run_on(office, "withdraw", "maps", "--key", fleet.key)
    for seed in (2, 3):
        publish(branch, seed)
    branch.start(peers=[office]).wait_for("withdrawn")
    if case == "its record deleted":
        (office.state / "publications/maps.last").unlink()
    publish(office, 3 if case == "the branch's files again" else 4)
    assert laptop.start("--exit-when-complete", peers=[office]).wait_for_exit() == (1 if case == "edited" else 0)
    assert first.exists() == (case == "edited")


@pytest.mark.parametrize("by_the_office", [False, True])
def test_a_new_key_upholds_the_offices_withdrawal_and_not_a_thiefs(fleet, tmp_path, by_the_office):
    office, laptop, thief = (enrol(fleet, name) for name in ("office", "laptop", "thief"))
    publish(office, 1)
    assert laptop.start("--exit-when-complete", peers=[office.start()]).wait_for_exit() == 0
    first = (laptop.out / "maps").resolve()
    first.write_text("a patient")
    if by_the_office:
        run_on(office, "withdraw", "maps", "--key", fleet.key)
    publish(office, 2)
    thief.start(peers=[office]).wait_for("complete")
    run_on(thief, "withdraw", "maps", "--key", fleet.key)
    office.wait_for("withdrawn", version=versions_on(thief)["maps"])
    thief.kill()
    office.fleet.key = tmp_path / "new.key"
    recovery = fleet.key.with_name("recovery.key")
    run_on(office, "key", "replace", office.fleet.key, "--recovery", recovery, "--drop", "maps")
    publish(office, 3)
    assert laptop.start("--exit-when-complete", peers=[office]).wait_for_exit() == (1 if by_the_office else 0)
    assert first.read_text() == "a patient"
