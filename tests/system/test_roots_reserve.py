"""A publisher that may not use the blocks that ext4 keeps for root can still withdraw."""

import subprocess

import pytest
from harness import wait_until
from mounted import mounted, run
from operating import publish, run_on, versions_on

OWNER = 12345  # of the reserve, in root's place
ORDINARY = ["setpriv", "--bounding-set=-sys_resource"]


@pytest.mark.parametrize("is_running", [False, True])
def test_a_withdrawal_works_on_a_full_disk_whose_reserve_is_in_use(fleet, tmp_path, is_running):
    office, laptop, disk = fleet.machine(), fleet.machine().start(), tmp_path / "disk"
    office.state = disk / "state"

    def start_office():
        office.launch([*ORDINARY, *office.command(peers=[laptop])])

    with mounted("ext4", disk):
        try:
            run("mount", "-o", f"remount,resuid={OWNER}", disk)
            for name in ("maps", "forms"):
                publish(office, 1, name=name)
            start_office()
            wait_until(lambda: len(laptop.events("complete")) == 2, "both bundles")
            if not is_running:
                office.stop()
            for name in ("maps", "forms"):
                with (disk / "ballast").open("ab") as ballast:
                    assert subprocess.run(["cat", "/dev/zero"], stdout=ballast, user=OWNER, check=False).returncode != 0
                run_on(office, "withdraw", name, under=ORDINARY)
            assert versions_on(office) == {"maps": 2, "forms": 2}
            if not is_running:
                (disk / "ballast").unlink()
                start_office()
            wait_until(lambda: len(laptop.events("withdrawn")) == 2, "both withdrawals")
        finally:
            if office.process is not None:
                office.kill()
