"""A patch whose key has been replaced holds up no update."""

import shutil

from harness import snapshot, wait_until, write_random
from operating import run_on
from watching import own_cache  # noqa: F401


def test_a_laptop_does_without_a_chain_whose_first_patch_is_no_longer_trusted(fleet, tmp_path):
    data = write_random(tmp_path / "maps/data", 600_000)
    office = fleet.source(data.parent)
    laptop = fleet.machine().start("--exit-when-complete", peers=[office])
    assert laptop.wait_for_exit() == 0
    for edition in (2, 3):
        edited = bytearray(data.read_bytes())
        edited[edition::5000] = bytes([edition]) * 120
        data.write_bytes(edited)
        office.publish(data.parent)
        if edition == 2:  # the laptop has only begun on this patch
            shutil.copytree(office.state / "patches", laptop.state / "patches", ignore=shutil.ignore_patterns("data"))
    wait_until(lambda: len(list((office.state / "versions").iterdir())) == 1)
    run_on(office, "key", "replace", tmp_path / "new.key")

    laptop.start(peers=[office]).wait_for("complete", version=3)
    assert snapshot(laptop.out / "maps") == snapshot(data.parent)
