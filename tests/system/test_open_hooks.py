"""Open bugs of --on-complete."""

from harness import expect, known_bug, wait_until, write_random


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
