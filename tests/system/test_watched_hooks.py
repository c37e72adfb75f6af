"""Which changes during a run of the --on-complete command keep that run from counting."""

import pytest
from harness import expect, known_bug, write_random
from small_disk import SmallDisk


@pytest.mark.parametrize(
    ("command", "code"),
    [
        ("mv north $AWAY && mv $AWAY north", 1),
        ("mv $OUT $AWAY && mv $AWAY $OUT", 1),
        ("mkdir $OUT/mine && mv $OUT/mine $AWAY", 0),
        ("ln north/roads $AWAY && echo >> roads", 0),
    ],
    ids=["a_folder_is_away", "the_output_folder_is_away", "a_neighbour_is_moved", "a_namesake_is_written"],
)
def test_only_a_change_to_what_was_signed_does(fleet, tmp_path, command, code):
    office = fleet.source(write_random(tmp_path / "maps/north/roads", 1000).parents[1])
    laptop = fleet.machine()
    hook = f'OUT={laptop.out} AWAY={tmp_path}/away; cd "$KESTREL_PATH" && {command}'
    assert laptop.start("--on-complete", hook, "--exit-when-complete", peers=[office]).wait_for_exit() == code


def test_so_does_a_moment_without_their_drive(fleet, tmp_path):
    office, laptop, drive = fleet.source(write_random(tmp_path / "maps", 1000)), fleet.machine(), tmp_path / "drive"
    plug_in = f"mount --bind {drive} {laptop.out}"
    hook = f"echo >> {tmp_path}/runs; [ $KESTREL_ATTEMPT != 1 ] || (umount -l {laptop.out} && {plug_in})"
    with SmallDisk(drive, "64M") as disk:
        prepare = ["sh", "-ec", f'mkdir -p {laptop.out}; {plug_in}; exec "$@" 9< {laptop.out}', "sh"]
        laptop.launch([*disk.enter, *prepare, *laptop.command("--on-complete", hook, peers=[office])])
        assert laptop.wait_for("hook")["exit_code"] == 0
    assert len((tmp_path / "runs").read_text()) == 2


def test_and_a_moment_under_another_mount(fleet, tmp_path):
    office, laptop = fleet.source(write_random(tmp_path / "maps", 1000)), fleet.machine()
    cover = f"kill -STOP $PPID; mount -t tmpfs none {laptop.out}; umount -l {laptop.out}; kill -CONT $PPID"
    hook = f"echo >> {tmp_path}/runs; [ $KESTREL_ATTEMPT != 1 ] || {{ {cover}; }}"
    with SmallDisk(tmp_path / "drive") as disk:
        laptop.launch([*disk.enter, *laptop.command("--on-complete", hook, peers=[office])])
        laptop.wait_for("hook", exit_code=0)
    assert len((tmp_path / "runs").read_text()) == 2


@known_bug("the second run in a row with a mount that came and went unseen counts")
def test_also_twice_in_a_row(fleet, tmp_path):
    office, laptop = fleet.source(write_random(tmp_path / "maps", 1000)), fleet.machine()
    pause = "kill -STOP $PPID; while grep -qsv ') T ' /proc/$PPID/task/*/stat; do :; done"
    cover = f"{pause}; mount -t tmpfs none {laptop.out}; umount -l {laptop.out}; kill -CONT $PPID"
    hook = f"echo >> {tmp_path}/runs; [ $(wc -l < {tmp_path}/runs) -gt 2 ] || {{ {cover}; }}"
    with SmallDisk(tmp_path / "drive") as disk:
        laptop.launch([*disk.enter, *laptop.command("--on-complete", hook, peers=[office])])
        laptop.wait_for("hook", exit_code=0)
    expect(len((tmp_path / "runs").read_text()) == 3, "a run counts whose files were covered")


@pytest.mark.parametrize(
    "command",
    [
        "mount -t tmpfs none $STICK && cp -r . $STICK && umount $STICK",
        "mount -t tmpfs none empty && umount -l empty",
        "mount -o remount,rw $STICK",
        "mount --bind -o ro $PWD $PWD",
    ],
    ids=["elsewhere", "on_an_empty_folder", "that_changes_nothing", "of_the_files_themselves"],
)
def test_a_command_succeeds_with_a_mount_that_covers_no_file(fleet, tmp_path, command):
    (tmp_path / "maps/empty").mkdir(parents=True)
    office, laptop = fleet.source(write_random(tmp_path / "maps/roads", 1000).parent), fleet.machine()
    options = ["--on-complete", f'STICK={tmp_path}/drive; cd "$KESTREL_PATH" && {command}', "--exit-when-complete"]
    with SmallDisk(tmp_path / "drive") as disk:
        laptop.launch([*disk.enter, *laptop.command(*options, peers=[office])])
        assert laptop.wait_for_exit() == 0
