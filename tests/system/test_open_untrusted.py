"""Open bugs about versions that a machine has no present record of. See README.md."""

import shutil
import subprocess

import pytest
from harness import expect, known_bug, wait_until
from operating import enrol, publish, run_on, versions_on


@known_bug("an untrusted version is still shown in a former output folder, or if nothing is on record of its bundle")
@pytest.mark.parametrize("change", ["out", "state"])
def test_an_untrusted_version_is_hidden_wherever_the_peer_has_put_it(fleet, tmp_path, change):
    office, laptop, thief = (enrol(fleet, name) for name in ("office", "laptop", "thief"))
    publish(office, 1)
    publish(thief, 2, name="tools")
    laptop.start(peers=[thief.start()]).wait_for("complete")
    thief.kill()
    laptop.stop()
    shown = laptop.out / "tools"
    run_on(office.start(), "key", "replace", tmp_path / "new.key", "--recovery", fleet.key.with_name("recovery.key"))
    shutil.copy(office.fleet.file, laptop.fleet.file)
    if change == "out":
        laptop.out = tmp_path / "elsewhere"
    else:
        shutil.rmtree(laptop.state)
    laptop.start(peers=[office]).wait_for("complete", name="maps")
    laptop.stop()
    expect(not shown.exists(), "programs still find the thief's files")


@known_bug("a version is forgotten at a kill if the state folder's disk has taken nothing since it was heard of")
def test_a_version_that_status_has_shown_outlasts_a_kill_on_a_disk_that_takes_nothing(fleet):
    office, laptop = fleet.machine("office"), fleet.machine("laptop")
    publish(office, 1)
    laptop.start(peers=[office.start()]).wait_for("complete")
    wait_until(lambda: laptop.status()[0]["complete"])
    records = [laptop.state / "stuck", laptop.state / "versions"]
    try:
        for path in records:
            subprocess.run(["mount", "--bind", "-o", "ro", path, path], check=True)
        publish(office, 2)
        wait_until(lambda: versions_on(laptop) == {"maps": 2}, "status to show the new version")
        laptop.kill()
    finally:
        subprocess.run(["umount", "--lazy", *records], check=True)
    expect(versions_on(laptop) == {"maps": 2}, "the old version passes again")
