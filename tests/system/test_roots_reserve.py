"""A publisher that may not use the blocks that ext4 keeps for root can still withdraw."""

import subprocess

from harness import expect, known_bug, write_random
from mounted import mounted, run
from operating import run_on, versions_on

OWNER = 12345  # of the reserve, in root's place
ORDINARY = ["setpriv", "--bounding-set=-sys_resource"]


@known_bug("the room that withdraw has set aside goes to root's reserve, if that is in use")
def test_a_withdrawal_works_on_a_full_disk_whose_reserve_is_in_use(fleet, tmp_path):
    office, disk = fleet.machine(), tmp_path / "disk"
    office.state = disk / "state"
    with mounted("ext4", disk):
        run("mount", "-o", f"remount,resuid={OWNER}", disk)
        run_on(office, "publish", write_random(tmp_path / "maps", 8_000_000), "--name", "maps", under=ORDINARY)
        with (disk / "ballast").open("wb") as ballast:
            assert subprocess.run(["cat", "/dev/zero"], stdout=ballast, user=OWNER, check=False).returncode != 0
        said = run_on(office, "withdraw", "maps", under=["sh", "-c", '"$@"; :', "-", *ORDINARY]).stderr
        assert "No space left" in said or versions_on(office) == {"maps": 2}
        expect(versions_on(office) == {"maps": 2}, said)
