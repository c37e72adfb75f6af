"""Open bugs about versions that a machine has no present record of. See README.md."""

import shutil

import pytest
from harness import expect, known_bug
from operating import enrol, publish, run_on


@known_bug("an untrusted version is still shown in a former output folder, or if nothing is on record of its bundle")
@pytest.mark.parametrize("change", ["out"])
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
