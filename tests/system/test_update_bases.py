"""An update on a stick serves every machine that has the version before."""

import shutil

from harness import snapshot, wait_until
from operating import run_on
from test_full_stick import edition


def test_the_publisher_exports_one_without_a_patch_once_its_peer_has_dropped_the_base(fleet, tmp_path):
    maps, far = edition(tmp_path / "maps", 1), fleet.machine("far")
    office = fleet.source(maps)
    run_on(office, "export", tmp_path / "whole")
    office.publish(edition(maps, 2))
    wait_until(lambda: len(list(office.state.glob("versions/*"))) == 1)
    office.stop()
    shutil.rmtree(office.state / "patches", ignore_errors=True)
    run_on(office, "export", tmp_path / "update", "--update")
    for stick in ("whole", "update"):
        run_on(far, "import", tmp_path / stick, "--out", far.out)
    assert snapshot(far.out / "maps") == snapshot(maps)


def test_a_machine_that_has_the_trial_takes_an_update_from_its_promotion(fleet, tmp_path):
    office, far, maps = fleet.machine("office"), fleet.machine("far"), tmp_path / "maps"
    office.publish(edition(maps, 1), "maps", "--to", "far")
    run_on(office, "export", tmp_path / "whole")
    run_on(office, "promote", "maps")
    office.publish(edition(maps, 2))
    run_on(office, "export", tmp_path / "update", "--update")
    for stick in ("whole", "update"):
        run_on(far, "import", tmp_path / stick, "--out", far.out, "--name", "far")
    assert snapshot(far.out / "maps") == snapshot(maps)
