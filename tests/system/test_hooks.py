"""A hook runs alone, on one whole, verified version, and only that counts as its success."""

import os
import re
import select
import signal
import subprocess
from pathlib import Path

import pytest
from commands_that_wait import gate, until  # noqa: F401
from databases import tampered
from harness import PATIENCE_S, kestrel, snapshot, wait_until, write_random
from held_link import HeldLink
from small_disk import SmallDisk

# ruff: noqa: F811


@pytest.fixture
def office(fleet, tmp_path):
    return fleet.source(write_random(tmp_path / "v1/dosage", 100_000).parent)


def lines(path):
    return path.read_text().splitlines() if path.exists() else []


def obstacles(machine):
    return {status["name"]: status["obstacle"] for status in machine.status()}


def overwrite(path, data):
    path.chmod(0o644)
    with path.open("r+b") as file:
        file.write(data)


def test_work_that_a_failing_disk_has_lost_does_not_count(fleet, office, tmp_path):
    medium, drive, laptop = tmp_path / "medium", tmp_path / "drive", fleet.machine()
    drive.mkdir()
    with SmallDisk(medium) as disk:
        image = medium / "image"
        script = f"truncate -s 32M {image}; mkfs.ext4 -q -O ^has_journal {image}; mount -o loop {image} {drive}"
        subprocess.run([*disk.enter, "sh", "-ec", script], check=True)
        hook = f"head -c 8000000 /dev/urandom > {drive}/copy"
        laptop.launch([*disk.enter, *laptop.command("--exit-when-complete", "--on-complete", hook, peers=[office])])
        assert laptop.wait_for_exit() == 1
    assert f'"{drive}" has failed a write' in laptop.log()
    assert 0 not in [event["exit_code"] for event in laptop.events("hook")]
    assert obstacles(laptop)["maps"]


@pytest.mark.parametrize("starts", [1, 2])
def test_a_repeat_on_the_disk_that_has_shut_down_does_not_count(fleet, office, tmp_path, starts):
    """The command ignores its errors, so it exits with 0 once that disk refuses every write."""
    medium, drive, laptop = tmp_path / "medium", tmp_path / "drive", fleet.machine()
    drive.mkdir()
    with SmallDisk(medium) as disk:
        image = medium / "image"
        make = f"truncate -s 32M {image}; mkfs.ext4 -q {image}; mount -o loop,errors=remount-ro {image} {drive}"
        subprocess.run([*disk.enter, "sh", "-ec", make], check=True)
        disk.fill()
        hook = f"head -c 8000000 /dev/urandom > {drive}/copy; true"
        for start in range(starts):
            if start > 0:
                laptop.stop()
            laptop.launch([*disk.enter, *laptop.command("--on-complete", hook, peers=[office])])
            wait_until(lambda: laptop.log().count("does not count") > 2 or laptop.events("hook"))
            assert laptop.events("hook") == []
        subprocess.run([*disk.enter, "umount", drive], check=True)
        laptop.wait_for("hook", exit_code=0)


@pytest.mark.parametrize("change", ["publish", "withdraw"])
def test_the_files_stay_in_place_while_the_command_runs(fleet, office, tmp_path, gate, change):
    hook = f'touch {tmp_path}/began; {until(gate)}; cp "$KESTREL_PATH/dosage" {tmp_path}/loaded-$KESTREL_VERSION'
    laptop = fleet.machine().start("--on-complete", hook, peers=[office])
    wait_until((tmp_path / "began").exists)
    if change == "publish":
        office.publish(write_random(tmp_path / "v2/dosage", 100_000, seed=2).parent)
    else:
        kestrel("withdraw", "maps", *office.places[:6])
    outcome = "complete" if change == "publish" else "withdrawn"
    wait_until(lambda: "is still using" in laptop.log() or 2 in [e["version"] for e in laptop.events(outcome)])
    assert snapshot(laptop.out / "maps") == snapshot(tmp_path / "v1")
    gate.touch()
    laptop.wait_for(outcome, version=2)
    assert (tmp_path / "loaded-1").read_bytes() == (tmp_path / "v1/dosage").read_bytes()


def test_a_command_may_unmount_a_disk(fleet, office, tmp_path):
    medium, drive, laptop = tmp_path / "medium", tmp_path / "drive", fleet.machine()
    drive.mkdir()
    with SmallDisk(medium) as disk:
        script = f"truncate -s 2M {medium}/image; mkfs.ext4 -q {medium}/image; mount -o loop {medium}/image {drive}"
        subprocess.run([*disk.enter, "sh", "-ec", script], check=True)
        options = ["--exit-when-complete", "--on-complete", f"cp -r $KESTREL_PATH {drive} && umount {drive}"]
        laptop.launch([*disk.enter, *laptop.command(*options, peers=[office])])
        assert laptop.wait_for_exit() == 0


def test_a_command_that_waited_its_turn_does_not_start_on_a_changed_copy(fleet, office, tmp_path, gate):
    hook = f'touch {tmp_path}/began; {until(gate)}; cp "$KESTREL_PATH/dosage" {tmp_path}/loaded-$KESTREL_NAME'
    laptop = fleet.machine().start("--on-complete", hook, peers=[office])
    wait_until((tmp_path / "began").exists)
    signed = write_random(tmp_path / "triage/dosage", 100_000, seed=2)
    office.publish(signed.parent, "triage")
    laptop.wait_for("complete", name="triage")
    assert all(obstacles(laptop).values())
    overwrite(laptop.out / "triage/dosage", b"wrong")
    gate.touch()
    laptop.wait_for("hook", name="triage", exit_code=0)
    assert (tmp_path / "loaded-triage").read_bytes() == signed.read_bytes()
    assert obstacles(laptop)["triage"] is None


def test_a_run_during_which_the_copy_was_changed_does_not_count(fleet, office, tmp_path, gate):
    hook = f'touch {tmp_path}/began; {until(gate)}; cat "$KESTREL_PATH/dosage" > {tmp_path}/loaded'
    laptop = fleet.machine().start("--on-complete", hook, peers=[office])
    wait_until((tmp_path / "began").exists)
    overwrite(laptop.out / "maps/dosage", b"wrong")
    gate.touch()
    laptop.wait_for("hook", exit_code=0)
    assert (tmp_path / "loaded").read_bytes() == (tmp_path / "v1/dosage").read_bytes()


def test_a_command_may_leave_a_cache_beside_the_files(fleet, office):
    options = ["--exit-when-complete", "--on-complete", 'chmod u+w "$KESTREL_PATH"; touch "$KESTREL_PATH/cache"']
    assert fleet.machine().start(*options, peers=[office]).wait_for_exit() == 0


def test_a_repeat_gets_the_path_that_the_files_have_now(fleet, tmp_path, gate):
    old, new, office = write_random(tmp_path / "draft/dosage", 1000).parent, tmp_path / "released", fleet.machine()
    office.publish(old)
    office.start("--on-complete", f'test -e {gate} && echo "$KESTREL_PATH" > {tmp_path}/path').wait_for("hook")
    old.rename(new)
    office.publish(new)
    office.wait_for("complete", path=str(new))
    write_random(old / "dosage", 1000, seed=2)
    gate.touch()
    office.wait_for("hook", exit_code=0)
    assert lines(tmp_path / "path") == [str(new)]


def test_a_command_that_outlives_its_peer_is_waited_for(fleet, office, tmp_path, gate):
    steps = tmp_path / "steps"
    options = ["--on-complete", f"echo begins >> {steps}; {until(gate)}; echo ends >> {steps}"]
    laptop = fleet.machine().start(*options, peers=[office])
    wait_until(lambda: lines(steps))
    laptop.kill()
    laptop.start(*options, peers=[office])
    wait_until(lambda: "Waiting for it" in laptop.log() or len(lines(steps)) > 1)
    gate.touch()
    laptop.wait_for("hook", exit_code=0)
    assert lines(steps) == ["begins", "ends"] * 2


def test_an_import_leaves_the_files_to_a_command_that_outlives_its_peer(fleet, office, tmp_path, gate):
    running = tmp_path / "running"
    laptop = fleet.machine().start("--on-complete", f"echo $$ > {running}; {until(gate)}", peers=[office])
    wait_until(lambda: lines(running))
    before = snapshot(laptop.out / "maps")
    laptop.kill()
    office.publish(write_random(tmp_path / "later", 300_000, seed=9), "maps", "--allow-shrink")
    kestrel("export", tmp_path / "stick", *office.places[:6])

    assert (
        "--on-complete command is still using" in kestrel("import", tmp_path / "stick", *laptop.places, code=1).stderr
    )
    assert snapshot(laptop.out / "maps") == before
    command = os.pidfd_open(int(running.read_text()))
    gate.touch()
    select.select([command], [], [], PATIENCE_S)
    os.close(command)
    kestrel("import", tmp_path / "stick", *laptop.places)
    assert snapshot(laptop.out / "maps") == snapshot(tmp_path / "later")


def test_a_stranger_is_not_taken_for_the_command_where_proc_is_an_outer_namespaces(fleet, office, tmp_path):
    """The outer namespace has a lasting process under every number that the inner one gives out."""
    laptop, runs = fleet.machine(), tmp_path / "runs"
    hook = f"echo >> {runs}; [ $KESTREL_ATTEMPT != 1 ] || kill -9 $PPID"
    peer = laptop.command("--exit-when-complete", "--on-complete", hook, peers=[office])
    outer = ["unshare", "--pid", "--kill-child", "--mount-proc", "sh", "-c"]
    strangers = 'for _ in $(seq 300); do sleep 1000 & done; exec "$@"'
    laptop.launch([*outer, strangers, "sh", "unshare", "--pid", "--kill-child", "sh", "-c", '"$@"; "$@"', "sh", *peer])
    assert laptop.wait_for_exit() == 0
    assert len(lines(runs)) == 2


def test_a_daemon_that_a_command_leaves_behind_is_not_waited_for(fleet, office, gate):
    options = ["--exit-when-complete", "--on-complete", f"({until(gate)}) & [ $KESTREL_ATTEMPT != 1 ]"]
    laptop = fleet.machine()
    laptop.start(*options, peers=[office]).wait_for_exit()
    assert laptop.start(*options, peers=[office]).wait_for_exit() == 0


def test_a_success_that_cannot_be_recorded_is_saved_later_and_not_run_again(fleet, office, tmp_path, gate):
    laptop, runs = fleet.machine(), tmp_path / "runs"
    options = ["--on-complete", f"echo >> {runs}; {until(gate)}"]
    laptop.start(*options, peers=[office])
    wait_until(runs.exists)
    (laptop.state / "hooks/maps.done").mkdir()
    gate.touch()
    laptop.wait_for_log("--on-complete for maps v1")
    assert laptop.events("hook") == []
    (laptop.state / "hooks/maps.done").rmdir()
    laptop.wait_for("hook", exit_code=0)
    laptop.stop()
    assert laptop.start(*options, "--exit-when-complete", peers=[office]).wait_for_exit() == 0
    assert len(lines(runs)) == 1


def test_status_has_no_obstacle_for_a_withdrawn_bundle_or_a_command_that_is_gone(fleet, office, tmp_path):
    office.publish(tmp_path / "v1", "orders")
    laptop = fleet.machine().start("--on-complete", "false", peers=[office])
    for name in ("maps", "orders"):
        laptop.wait_for("hook", name=name)
    kestrel("withdraw", "orders", *office.places[:6])
    laptop.wait_for("withdrawn")
    wait_until(lambda: all(status["complete"] for status in laptop.status()))
    assert [name for name, obstacle in obstacles(laptop).items() if obstacle] == ["maps"]
    laptop.stop()
    laptop.start(peers=[office]).wait_for("complete", name="maps")
    assert not any(obstacles(laptop).values())


@pytest.mark.parametrize(("written_by_0_1_0", "runs"), [(True, 2), (False, 1)])
def test_a_record_of_format_1_counts_unless_0_1_0_may_have_written_it(fleet, office, tmp_path, written_by_0_1_0, runs):
    laptop, options = fleet.machine(), ["--exit-when-complete", "--on-complete", f"echo >> {tmp_path}/runs"]
    assert laptop.start(*options, peers=[office]).wait_for_exit() == 0
    record = laptop.state / "hooks/maps.done"
    record.write_text("kestrel hook 1\n" + lines(record)[1] + "\n")
    if written_by_0_1_0:
        (laptop.state / "stuck").unlink()
    else:
        os.utime(record, (record.stat().st_mtime + 1,) * 2)  # younger than that file, whatever the clock's grain
    for _ in range(2):
        assert laptop.start(*options, peers=[office]).wait_for_exit() == 0
    assert len(lines(tmp_path / "runs")) == runs


def test_a_command_gets_the_limit_on_open_files_that_the_peer_was_given(fleet, office, tmp_path):
    laptop, options = fleet.machine(), ["--exit-when-complete", "--on-complete", f"ulimit -Sn > {tmp_path}/limit"]
    laptop.launch(["prlimit", "--nofile=1000:2000", *laptop.command(*options, peers=[office])])
    assert laptop.wait_for_exit() == 0
    assert lines(tmp_path / "limit") == ["1000"]


def test_a_success_outlives_a_peer_that_is_killed_before_it_is_recorded(fleet, office, tmp_path):
    laptop, runs = fleet.machine(), tmp_path / "runs"
    record = laptop.state / "hooks/maps.done"
    options = ["--on-complete", f"echo >> {runs}; [ $KESTREL_ATTEMPT != 1 ] || mkdir {record}"]
    laptop.start(*options, peers=[office])
    wait_until(lambda: "it has succeeded, but does not count yet" in laptop.log())
    laptop.kill()
    record.rmdir()
    laptop.start(*options, peers=[office]).wait_for("hook", exit_code=0)
    assert len(lines(runs)) == 1


def test_a_repeat_counts_beside_a_disk_that_was_made_read_only(fleet, office, tmp_path):
    laptop = fleet.machine()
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
    assert [event["exit_code"] for event in laptop.events("hook")] == [0]


def children(process):
    tasks = Path(f"/proc/{process.pid}/task").iterdir()
    return [int(child) for task in tasks for child in (task / "children").read_text().split()]


@pytest.mark.parametrize(("ending", "runs"), [("synced", 1), ("failed", 2), ("killed", 2)])
def test_the_sync_after_a_success_outlives_its_peer(fleet, office, tmp_path, gate, ending, runs):
    laptop = fleet.machine()
    options = ["--on-complete", f"echo >> {tmp_path}/runs; {until(gate)}"]
    laptop.start(*options, peers=[office])
    wait_until((tmp_path / "runs").exists)
    with tampered(laptop, "syncfs", "signal=STOP" + ":error=EIO" * (ending == "failed")):
        gate.touch()
        laptop.wait_for_log("has not finished writing")
    syncs = children(laptop.process)
    laptop.kill()
    try:
        laptop.start(*options, peers=[office]).wait_for("complete")
        assert laptop.events("hook") == []
    finally:
        for sync in syncs:
            os.kill(sync, signal.SIGKILL if ending == "killed" else signal.SIGCONT)
    laptop.wait_for("hook", exit_code=0)
    assert len(lines(tmp_path / "runs")) == runs


def test_a_disk_that_failed_an_earlier_peer_is_remembered_though_it_only_shows_as_read_only(fleet, office, tmp_path):
    medium, laptop = tmp_path / "medium", fleet.machine()
    with SmallDisk(medium) as disk:

        def run(script):
            subprocess.run([*disk.enter, "sh", "-ec", f"cd {medium}; {script}"], check=True)

        run("truncate -s 2M image; mkfs.ext4 -q image; mkdir a b; mount -o loop image a; mount --bind a b")
        command = laptop.command("--exit-when-complete", "--on-complete", "true", peers=[office])
        fail = ["strace", "-f", "-o", "/dev/null", "-P", medium / "a", "-e", "inject=syncfs:error=EIO"]
        laptop.launch([*disk.enter, *fail, *command])
        assert laptop.wait_for_exit() == 1
        run("mount -o remount,ro b")
        laptop.launch([*disk.enter, *command])
        assert laptop.wait_for_exit() == 1
    assert f'"{medium}/a" has failed a write, and takes no more' in laptop.log()


def test_a_version_that_must_be_read_again_as_the_next_begins_gets_its_command(fleet, held, barrier, tmp_path):
    office = fleet.source(write_random(tmp_path / "v1", 1000))
    laptop = fleet.machine().start("--on-complete", "true", peers=[held(office, 500_000)], env=barrier.env())
    laptop.wait_for("hook", version=1)
    with barrier.after("exchange", laptop.out / "maps") as switched:
        office.publish(write_random(tmp_path / "v2", 1000, 2))
        switched.wait()
        (laptop.out / "maps").touch()  # so it must be read again
        office.publish(write_random(tmp_path / "v3", 5_000_000, 3))
        office.wait_for("complete", version=3)
    laptop.wait_for("progress", version=3)
    office.stop()
    laptop.wait_for("hook", version=2, exit_code=0)
    assert [event["version"] for event in laptop.events("complete")] == [1, 2]


def test_a_record_of_0_1_0_does_not_count_if_the_date_is_set_back_before_an_import(fleet, office, tmp_path):
    laptop, options = fleet.machine(), ["--exit-when-complete", "--on-complete", f"echo >> {tmp_path}/runs"]
    assert laptop.start(*options, peers=[office]).wait_for_exit() == 0
    record = laptop.state / "hooks/maps.done"
    record.write_text("kestrel hook 1\n" + lines(record)[1] + "\n")
    os.utime(record, (record.stat().st_mtime + 3600,) * 2)
    (laptop.state / "stuck").unlink()
    kestrel("export", tmp_path / "stick", *office.places[:6])
    kestrel("import", tmp_path / "stick", *laptop.places)
    assert laptop.start(*options, peers=[office]).wait_for_exit() == 0
    assert len(lines(tmp_path / "runs")) == 2


def test_a_command_gets_the_real_path(fleet, office, tmp_path):
    laptop, hook = fleet.machine(), f'echo "$KESTREL_PATH" >> {tmp_path}/runs'
    assert laptop.start("--exit-when-complete", "--on-complete", hook, peers=[office]).wait_for_exit() == 0
    assert lines(tmp_path / "runs") == [str((laptop.out / "maps").resolve())]


def test_the_installed_version_is_complete_and_gets_its_command_while_a_newer_one_is_on_its_way(
    fleet, office, tmp_path
):
    with HeldLink(office) as link:
        link.release()
        laptop = fleet.machine().start(peers=[link])
        laptop.wait_for("complete", version=1)
        link.hold()
        office.publish(write_random(tmp_path / "v2/dosage", 1_000_000, seed=2).parent)
        laptop.wait_for("progress", version=2)
        laptop.stop()
    office.stop()
    laptop.start("--on-complete", f'cp "$KESTREL_PATH/dosage" {tmp_path}/loaded').wait_for("hook", exit_code=0)
    assert [(event["version"], event["path"]) for event in laptop.events("complete")] == [(1, str(laptop.out / "maps"))]
    assert (tmp_path / "loaded").read_bytes() == (tmp_path / "v1/dosage").read_bytes()


def test_the_manuals_example_replaces_its_copy_at_each_version(fleet, office, tmp_path):
    page = (Path(__file__).parents[2] / "docs/guide/installed-files.md").read_text()
    command = re.search(r"^on-complete = '(.*)'$", page, re.MULTILINE)[1]
    (copies := tmp_path / "copies").mkdir()
    laptop = fleet.machine().start("--on-complete", command.replace("/var/lib/kestrel", str(copies)), peers=[office])
    laptop.wait_for("hook", version=1, exit_code=0)
    office.publish((second := write_random(tmp_path / "v2/dosage", 100_000, seed=2)).parent)
    laptop.wait_for("hook", version=2, exit_code=0)
    assert [copy.read_bytes() for copy in copies.rglob("dosage")] == [second.read_bytes()]


@pytest.mark.parametrize("upgraded", [False, True])
def test_only_the_present_commands_success_counts(fleet, tmp_path, upgraded):
    office, laptop = fleet.source(write_random(tmp_path / "maps", 1000)), fleet.machine()
    for word in ("wrong", "wrong", None, "right", "right"):
        hook = ["--on-complete", f"echo {word} >>{tmp_path}/runs"] if word else []
        assert laptop.start(*hook, "--exit-when-complete", peers=[office]).wait_for_exit() == 0
        if upgraded:  # earlier releases did not record the command
            (laptop.state / "hooks/command").unlink(missing_ok=True)
            upgraded = False
    assert lines(tmp_path / "runs") == ["wrong", "right"]
