"""Open bugs of --on-complete."""

import subprocess

from databases import tampered
from harness import expect, known_bug, wait_until, write_random
from small_disk import SmallDisk


@known_bug("a command that has exited with 0 runs again if its peer is killed before the success is on record")
def test_a_success_outlives_a_peer_that_is_killed_before_it_is_recorded(fleet, tmp_path):
    office, laptop, runs = fleet.source(write_random(tmp_path / "v1", 1000)), fleet.machine(), tmp_path / "runs"
    record = laptop.state / "hooks/maps.done"
    options = ["--on-complete", f"echo >> {runs}; [ $KESTREL_ATTEMPT != 1 ] || mkdir {record}"]
    laptop.start(*options, peers=[office])
    wait_until(lambda: "it has succeeded, but does not count yet" in laptop.log())
    laptop.kill()
    record.rmdir()
    laptop.start(*options, peers=[office]).wait_for("hook", exit_code=0)
    expect(len(runs.read_text().splitlines()) == 1, "the command ran again")


@known_bug(
    "after a restart, a healthy disk that is read-only beneath a writable mount is taken for one that has failed"
)
def test_a_repeat_counts_beside_a_disk_that_was_made_read_only(fleet, tmp_path):
    office, laptop = fleet.source(write_random(tmp_path / "v1", 1000)), fleet.machine()
    with SmallDisk(tmp_path / "medium", "32M") as disk:
        make = "truncate -s 16M image; mkfs.ext4 -q image; mkdir a b; mount -o loop image a; mount --bind a b"
        script = f"cd {tmp_path / 'medium'}; {make}; mount -o remount,ro a"
        subprocess.run([*disk.enter, "sh", "-ec", script], check=True)
        command = [*disk.enter, *laptop.command("--on-complete", f"test -e {tmp_path / 'ready'}", peers=[office])]
        laptop.launch(command)
        laptop.wait_for("hook", exit_code=1)
        laptop.stop()
        (tmp_path / "ready").touch()
        laptop.launch(command)
        wait_until(lambda: "does not count" in laptop.log() or laptop.events("hook"))
        laptop.stop()
    expect(laptop.events("hook"), "its success does not count")


@known_bug("a command whose turn comes during a switch to a version that only adds files runs on that version")
def test_a_command_runs_only_on_its_own_version(fleet, tmp_path):
    office, laptop = fleet.source(write_random(tmp_path / "other", 1000), name="other"), fleet.machine()
    began, runs = tmp_path / "began", tmp_path / "runs"
    dawdle = f"touch {began}; until [ -e {laptop.out}/maps/added ] || ! kill -0 $PPID; do sleep 0.05; done; exit 1"
    hook = f"if [ $KESTREL_NAME = other ]; then {dawdle}; fi; echo $KESTREL_VERSION $(ls $KESTREL_PATH) >> {runs}"
    laptop.start("--on-complete", hook, peers=[office])
    wait_until(began.exists)
    office.publish(write_random(tmp_path / "tree/first", 1000).parent)
    laptop.wait_for("complete", name="maps")
    with tampered(laptop, "renameat2", "delay_exit=90s:when=1"):
        office.publish(write_random(tmp_path / "tree/added", 1000).parent)
        ran = wait_until(lambda: runs.exists() and runs.read_text())
    expect("1 added" not in ran, "the command of version 1 has run on version 2")
