"""A success that an earlier release recorded, with no folder, counts only for the folder that the version had then."""

import os

import pytest
from harness import snapshot, write_random


@pytest.mark.parametrize("repaired", [False, True])
def test_the_command_runs_again_only_if_that_release_made_a_repair_afterwards(fleet, tmp_path, repaired):
    folder = write_random(tmp_path / "maps/roads", 20_000).parent
    office, laptop, app, runs = fleet.source(folder), fleet.machine(), tmp_path / "app", tmp_path / "runs"
    options = ["--on-complete", f'ln -sfn "$KESTREL_PATH" {app}; echo >> {runs}', "--exit-when-complete"]
    assert laptop.start(*options, peers=[office]).wait_for_exit() == 0
    record = laptop.state / "hooks/maps.done"
    old_text, date_ns = record.read_text().removesuffix(str(app.resolve())), record.stat().st_mtime_ns
    if repaired:
        (app / "roads").unlink()
    assert laptop.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
    record.write_text(old_text)
    os.utime(record, ns=(date_ns, date_ns))

    assert laptop.start(*options, peers=[office]).wait_for_exit() == 0
    assert snapshot(app.resolve()) == snapshot(folder)
    assert len(runs.read_text()) == 1 + repaired
