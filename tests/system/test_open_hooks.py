"""Open bugs of --on-complete."""

import subprocess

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
