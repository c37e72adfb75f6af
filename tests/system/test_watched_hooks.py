"""Which changes during a run of the --on-complete command keep that run from counting."""

import os
import signal

import pytest
from harness import expect, known_bug, wait_until, write_random
from mounted import mapped, mounted
from small_disk import SmallDisk

COVER = "mount -t tmpfs none $OUT; umount -l $OUT"


@pytest.mark.parametrize(
    ("command", "code"),
    [
        ("mv north $AWAY && mv $AWAY north", 1),
        ("mv $OUT $AWAY && mv $AWAY $OUT", 1),
        ("mkdir $OUT/mine && mv $OUT/mine $AWAY", 0),
        ("cp north/roads $AWAY && echo >> roads", 0),
        # In rounds, since a peer that gets no core while the kernel's queue fills rightly cannot vouch for the run.
        ("for j in $(seq 20); do for i in $(seq 1000); do : > a; : > b; done; sleep 0.2; done", 0),
        ("ln north/roads $AWAY", 1),
        ("chmod -R a+rX .", 1),
    ],
    ids=[
        "a_folder_is_away",
        "the_output_folder_is_away",
        "a_neighbour_is_moved",
        "a_namesake_is_written",
        "more_is_written_beside_them_than_the_kernel_queues",
        "a_file_is_linked",
        "a_mode_is_set",
    ],
)
def test_only_a_change_to_what_was_signed_does(fleet, tmp_path, command, code):
    office = fleet.source(write_random(tmp_path / "maps/north/roads", 1000).parents[1])
    laptop = fleet.machine()
    hook = f'OUT={laptop.out} AWAY={tmp_path}/away; cd "$KESTREL_PATH" && {command}'
    assert laptop.start("--on-complete", hook, "--exit-when-complete", peers=[office]).wait_for_exit() == code


def test_a_folder_that_is_away_does_even_with_no_watch_left(fleet, tmp_path):
    office, laptop = fleet.source(write_random(tmp_path / "maps/north/roads", 1000).parents[1]), fleet.machine()
    options = ["--on-complete", 'cd "$KESTREL_PATH" && mv north away && mv away north', "--exit-when-complete"]
    script = 'echo 0 >/proc/sys/user/max_inotify_watches && exec "$@"'  # the limit of its own namespace
    laptop.launch(["unshare", "--map-root-user", "sh", "-c", script, "sh", *laptop.command(*options, peers=[office])])
    assert laptop.wait_for_exit() == 1


def test_so_does_a_moment_without_their_drive(fleet, tmp_path):
    office, laptop, drive = fleet.source(write_random(tmp_path / "maps", 1000)), fleet.machine(), tmp_path / "drive"
    plug_in = f"mount --bind {drive} {laptop.out}"
    hook = f"echo >> {tmp_path}/runs; [ $KESTREL_ATTEMPT != 1 ] || (umount -l {laptop.out} && {plug_in})"
    with SmallDisk(drive, "64M") as disk:
        prepare = ["sh", "-ec", f'mkdir -p {laptop.out}; {plug_in}; exec "$@" 9< {laptop.out}', "sh"]
        laptop.launch([*disk.enter, *prepare, *laptop.command("--on-complete", hook, peers=[office])])
        assert laptop.wait_for("hook")["exit_code"] == 0
    assert len((tmp_path / "runs").read_text()) == 2


def runs_until_one_counts(fleet, tmp_path, unseen, times):
    """In so many runs, the command does that while the peer is held."""
    office, laptop = fleet.source(write_random(tmp_path / "maps", 1000)), fleet.machine()
    pause = "kill -STOP $PPID; while grep -qsv ') T ' /proc/$PPID/task/*/stat; do :; done"
    hook = f"OUT={laptop.out} STICK={tmp_path}/drive; echo >> {tmp_path}/runs; [ $KESTREL_ATTEMPT -gt {times} ] || "
    hook += f"{{ {pause}; {unseen}; kill -CONT $PPID; }}"
    with SmallDisk(tmp_path / "drive") as disk:
        laptop.launch([*disk.enter, *laptop.command("--on-complete", hook, peers=[office])])
        laptop.wait_for("hook", exit_code=0)
    return len((tmp_path / "runs").read_text())


@pytest.mark.parametrize("times", [1, 3])
def test_and_a_moment_under_another_mount_however_often(fleet, tmp_path, times):
    assert runs_until_one_counts(fleet, tmp_path, COVER, times) == times + 1


@known_bug("a cover that comes and goes together with another change of mounts, between two looks, is not seen")
def test_also_behind_another_change(fleet, tmp_path):
    runs = runs_until_one_counts(fleet, tmp_path, f"{COVER}; mount -t tmpfs none $STICK", 5)
    expect(runs == 6, "a run counts whose files were covered")


@pytest.mark.parametrize("kind", ["ext4", "tmpfs"])
def test_and_a_write_through_a_mapping_that_is_put_back_with_its_date(fleet, tmp_path, kind):
    signed, laptop = write_random(tmp_path / "tree/doses", 5000), fleet.machine()
    hook = f"cd {tmp_path}; echo >> runs; until [ -e end ]; do sleep .01; done"
    with mounted(kind, laptop.out):
        laptop.start("--on-complete", hook, peers=[fleet.source(signed.parent)])
        wait_until((tmp_path / "runs").exists, "the command")
        laptop.process.send_signal(signal.SIGSTOP)
        os.waitpid(laptop.process.pid, os.WUNTRACED)
        before = (installed := laptop.out / "maps/doses").stat()
        for start in (b"mine", signed.read_bytes()[:4]):
            with mapped(installed) as write:
                write(start)
        if installed.stat().st_mtime_ns != before.st_mtime_ns:
            os.utime(installed, ns=(before.st_atime_ns, before.st_mtime_ns))
        laptop.process.send_signal(signal.SIGCONT)
        (tmp_path / "end").touch()
        laptop.wait_for("hook", exit_code=0)
    assert len((tmp_path / "runs").read_text()) > 1


def test_the_links_that_the_peer_makes_for_the_next_version_do_not(fleet, tmp_path):
    tree = write_random(tmp_path / "tree/doses", 5000).parent
    office, laptop = fleet.source(tree), fleet.machine()
    hook = f"cd {tmp_path}; echo $KESTREL_VERSION >> runs; until [ -e end ]; do sleep .01; done"
    with SmallDisk(tmp_path / "drive") as disk:
        laptop.launch([*disk.enter, *laptop.command("--on-complete", hook, peers=[office])])
        wait_until((tmp_path / "runs").exists, "the command")
        office.publish(write_random(tree / "more", 100).parent)
        wait_until(lambda: (laptop.out / "maps/doses").stat().st_nlink == 2, "the link")
        laptop.wait_for("progress", lambda now: now["decoded_bytes"] == now["total_bytes"], version=2)
        (tmp_path / "end").touch()
        laptop.wait_for("hook", version=2)
    assert [(event["version"], event["exit_code"]) for event in laptop.events("hook")] == [(1, 0), (2, 0)]
    assert (tmp_path / "runs").read_text().split() == ["1", "2"]


def test_a_remount_that_changes_nothing_looks_like_a_cover_so_its_command_fails(fleet, tmp_path):
    office, laptop = fleet.source(write_random(tmp_path / "maps", 1000)), fleet.machine()
    options = ["--on-complete", f"mount -o remount,rw {tmp_path}/drive", "--exit-when-complete"]
    with SmallDisk(tmp_path / "drive") as disk:
        laptop.launch([*disk.enter, *laptop.command(*options, peers=[office])])
        assert laptop.wait_for_exit() == 1
    assert not laptop.events("hook")


def test_a_command_that_changes_the_flags_of_another_mount_runs_once(fleet, tmp_path):
    office, laptop = fleet.source(write_random(tmp_path / "maps", 1000)), fleet.machine()
    hook = f"echo >> {tmp_path}/runs; mount -o remount,bind,nosuid,noexec {tmp_path}/drive"
    with SmallDisk(tmp_path / "drive") as disk:
        laptop.launch([*disk.enter, *laptop.command("--on-complete", hook, "--exit-when-complete", peers=[office])])
        assert laptop.wait_for_exit() == 0
    assert len((tmp_path / "runs").read_text()) == 1


@pytest.mark.parametrize(
    "command",
    [
        "mount -t tmpfs none $STICK && cp -r . $STICK && umount $STICK",
        "mount -t tmpfs none empty && umount -l empty",
        "mount --bind -o ro $PWD $PWD",
    ],
    ids=["elsewhere", "on_an_empty_folder", "of_the_files_themselves"],
)
def test_a_command_succeeds_with_a_mount_that_covers_no_file(fleet, tmp_path, command):
    (tmp_path / "maps/empty").mkdir(parents=True)
    office, laptop = fleet.source(write_random(tmp_path / "maps/roads", 1000).parent), fleet.machine()
    options = ["--on-complete", f'STICK={tmp_path}/drive; cd "$KESTREL_PATH" && {command}', "--exit-when-complete"]
    with SmallDisk(tmp_path / "drive") as disk:
        laptop.launch([*disk.enter, *laptop.command(*options, peers=[office])])
        assert laptop.wait_for_exit() == 0
