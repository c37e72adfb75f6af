"""What is still wrong with keys, revocations and withdrawals. These are open bugs."""

from harness import expect, known_bug, write_random
from operating import run_on
from small_disk import SmallDisk

WHATEVER_IT_GIVES = ["sh", "-c", '"$@"; :', "-"]


@known_bug("withdraw fails beside a running peer, on a disk that was full before any room was set aside")
def test_a_small_bundle_is_withdrawn_from_a_full_disk_beside_a_peer(fleet, tmp_path):
    office = fleet.machine()
    with SmallDisk(office.state) as disk:
        run_on(office, "publish", write_random(tmp_path / "v1", 100_000), "--name", "maps", under=disk.enter)
        office.launch([*disk.enter, *office.command()])
        office.wait_for("complete")
        (disk.folder / "publisher/maps.spare").unlink()
        disk.fill()
        done = run_on(office, "withdraw", "maps", under=[*disk.enter, *WHATEVER_IT_GIVES])
    expect("Withdrew" in done.stdout, "it found no room")
