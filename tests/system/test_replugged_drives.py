"""A run of the --on-complete command does not count if its drive was away between two of the peer's looks."""

from harness import write_random
from small_disk import SmallDisk


def test_though_the_table_of_mounts_then_differs_only_in_a_number(fleet, tmp_path):
    office, laptop, drive = fleet.source(write_random(tmp_path / "maps", 1000)), fleet.machine(), tmp_path / "drive"
    pause = "kill -STOP $PPID; while grep -qsv ') T ' /proc/$PPID/task/*/stat; do :; done"
    plug_in = f"mount --bind {drive} {laptop.out}"
    away = f"{pause}; umount -l {laptop.out}; {plug_in}; kill -CONT $PPID"
    hook = f"echo >> {tmp_path}/runs; [ $KESTREL_ATTEMPT != 1 ] || {{ {away}; }}"
    with SmallDisk(drive, "64M") as disk:
        prepare = ["sh", "-ec", f'mkdir -p {laptop.out}; {plug_in}; exec "$@" 9< {laptop.out}', "sh"]
        laptop.launch([*disk.enter, *prepare, *laptop.command("--on-complete", hook, peers=[office])])
        assert laptop.wait_for("hook")["exit_code"] == 0
    assert len((tmp_path / "runs").read_text()) == 2
