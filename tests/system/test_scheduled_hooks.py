"""An --on-complete command that fails in scheduled runs is not taken for one that stops the machine."""

import os
from pathlib import Path

import pytest
from harness import write_random


def restart_machine(laptop, off_for_s):
    record = laptop.state / "hooks/maps.tried"
    boot, date = Path("/proc/sys/kernel/random/boot_id").read_bytes().strip(), record.stat().st_mtime - off_for_s
    record.write_bytes(record.read_bytes().replace(boot, b"0" * len(boot)))
    os.utime(record, (date, date))


@pytest.mark.parametrize(
    ("failure", "off_for_s", "last_code"), [("kill -9 $$", None, 0), ("exit 1", 8 * 3600, 0), ("exit 1", 60, 1)]
)
def test_it_is_given_up_only_if_the_machine_restarts_just_after_it(fleet, tmp_path, failure, off_for_s, last_code):
    office, laptop, mended = fleet.source(write_random(tmp_path / "maps", 1000)), fleet.machine(), tmp_path / "mended"
    options = ["--on-complete", f"test -e {mended} || {failure}", "--exit-when-complete"]
    for _ in range(3):
        assert laptop.start(*options, peers=[office]).wait_for_exit() == 1
        if off_for_s:
            restart_machine(laptop, off_for_s)
    mended.touch()
    assert laptop.start(*options, peers=[office]).wait_for_exit() == last_code
