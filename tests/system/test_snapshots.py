"""`publish` keeps the bytes that it signed whenever they fit, so that an edit in place strands no laptop."""

import fcntl
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from harness import KESTREL, events_in, kestrel, snapshot, wait_until, write_random, write_tree
from held_link import HeldLink
from small_disk import SmallDisk

MIB = 1 << 20


def signing(office, *arguments):
    return [*arguments, *office.places[:6], "--key", office.fleet.key]


def publishing(office, path, *options):
    return signing(office, "publish", path, "--name", "maps", *options)


def snapshots(state):
    """Drafts too. A running peer may remove a folder meanwhile."""
    found = subprocess.run(["find", state, "-name", "*snapshot"], capture_output=True, text=True, check=False)
    return found.stdout.splitlines()


def remove_snapshots(machine):
    for path in snapshots(machine.state):
        Path(path).unlink()


def edit(tree):
    write_random(tree / "maps/north.bin", 3_000_000, seed=7)
    (tree / "notes.txt").unlink()


@pytest.mark.parametrize("restart", [False, True])
def test_a_laptop_gets_what_was_signed_though_the_folder_has_been_edited(fleet, tmp_path, restart):
    signed = snapshot(tree := write_tree(tmp_path / "tree", size=4_000_000))
    office = fleet.source(tree)
    edit(tree)
    office.wait_for_log("served from its snapshot")
    if restart:
        office.stop()
        office.start()
    laptop = fleet.machine().start(peers=[office])
    laptop.wait_for("complete")
    assert snapshot(laptop.out / "maps") == signed
    office.verify(code=1)


def test_a_publisher_fills_its_own_output_folder_though_the_folder_has_been_edited(fleet, tmp_path):
    signed = snapshot(tree := write_tree(tmp_path / "tree", size=4_000_000))
    office = fleet.machine()
    (office.out / "maps").mkdir(parents=True)
    office.publish(tree)
    edit(tree)
    laptop = fleet.machine().start(peers=[office.start()])
    for machine in (office, laptop):
        machine.wait_for("complete")
        assert snapshot(machine.out / "maps") == signed


@pytest.mark.parametrize("has_output", [False, True])
def test_a_laptop_gets_what_was_signed_though_the_folder_has_been_deleted(fleet, tmp_path, has_output):
    signed = snapshot(tree := write_tree(tmp_path / "tree"))
    office = fleet.machine()
    if has_output:
        (office.out / "maps").mkdir(parents=True)
    office.publish(tree)
    shutil.rmtree(tree)
    laptop = fleet.machine().start(peers=[office.start()])
    for machine in [laptop, office] if has_output else [laptop]:
        machine.wait_for("complete")
        assert snapshot(machine.out / "maps") == signed


def test_a_publisher_repairs_its_own_copy_from_the_snapshot(fleet, tmp_path):
    signed = snapshot(tree := write_tree(tmp_path / "tree"))
    office = fleet.machine()
    (office.out / "maps").mkdir(parents=True)
    office.publish(tree)
    office.start().wait_for("complete")
    shutil.rmtree(tree)
    (office.out / "maps/maps/north.bin").unlink()
    wait_until(lambda: len(office.events("complete")) == 2)
    assert snapshot(office.out / "maps") == signed


@pytest.mark.parametrize("change", [edit, shutil.rmtree])
def test_a_stick_gets_what_was_signed_whatever_has_become_of_the_folder(fleet, tmp_path, change):
    signed = snapshot(tree := write_tree(tmp_path / "tree"))
    office, laptop = fleet.machine(), fleet.machine()
    office.publish(tree)
    change(tree)
    kestrel("export", tmp_path / "stick", *office.places[:6])
    kestrel("import", tmp_path / "stick", *laptop.places)
    assert snapshot(laptop.out / "maps") == signed


@pytest.mark.parametrize("then", ["publish", "withdraw"])
def test_the_files_of_a_rollback_stay_while_the_publishers_command_reads_them(fleet, tmp_path, then):
    began, go_on, office = tmp_path / "began", tmp_path / "go-on", fleet.machine()
    for number in (1, 2):
        office.publish(write_random(tmp_path / f"v{number}/roads", 1000, number).parent)
    kestrel(*signing(office, "rollback", "maps", 1))
    office.start("--on-complete", f"touch {began}; until test -e {go_on}; do sleep .05; done")
    roads = Path(office.wait_for("complete", version=3)["path"]) / "roads"
    wait_until(began.exists)
    if then == "publish":
        office.publish(write_random(tmp_path / "v4/roads", 1000, 4).parent)
    else:
        kestrel(*signing(office, "withdraw", "maps"))
    wait_until(lambda: "is still running" in office.log() or not roads.exists())
    assert roads.read_bytes() == (tmp_path / "v1/roads").read_bytes()
    go_on.touch()
    wait_until(lambda: not roads.exists())


def test_a_version_that_is_mostly_fetched_is_finished_though_its_folder_is_edited(fleet, tmp_path):
    records = write_random(tmp_path / "maps/records", 4_000_000)
    office = fleet.source(records.parent)
    with HeldLink(office, 3_200_000) as link:
        laptop = fleet.machine().start(peers=[link])
        link.wait_for_progress(laptop, lambda event: event["saved_bytes"] > 2_200_000)
        write_random(records, 4_000_000, seed=2)
        office.publish(records.parent)
        link.release()
        assert laptop.wait_for("complete")["version"] == 1
        laptop.wait_for("complete", version=2)


def test_a_damaged_snapshot_is_not_served_and_publishing_again_mends_it(fleet, tmp_path):
    records, office = write_random(tmp_path / "maps/records", 300_000), fleet.machine()
    office.publish(records.parent)
    [kept] = office.state.glob("versions/*/snapshot")
    write_random(kept, 300_000, seed=2)
    write_random(records, 300_000, seed=3)
    office.start().wait_for_log("no whole copy")
    laptop = fleet.machine().start(peers=[office])
    laptop.wait_for("progress", version=1)
    assert office.publish(write_random(records, 300_000).parent)["unchanged"]
    laptop.wait_for("complete")
    assert kept.read_bytes() == records.read_bytes() == (laptop.out / "maps/records").read_bytes()


def test_the_files_are_read_once(fleet, tmp_path):
    """But for their first 32 MiB, and a little at the end of each batch."""
    tiles, office, size = tmp_path / "tiles", fleet.machine(), 300 * MIB
    tiles.write_bytes(bytes(size))
    trace = ["strace", "-ff", "-o", tmp_path / "trace", "-P", tiles, "-e", "trace=pread64", "-s", "0"]
    done = kestrel(*publishing(office, tiles, "--json"), under=trace)
    assert events_in(done.stdout)[0]["snapshot"]
    calls = "".join(path.read_text() for path in tmp_path.glob("trace.*"))
    assert size <= sum(map(int, re.findall(r"= (\d+)$", calls, re.MULTILINE))) < 1.5 * size


@pytest.mark.parametrize(("room", "fits"), [(256 + 14, False), (256 + 18, True)])
def test_a_snapshot_leaves_as_much_room_as_it_takes(fleet, tmp_path, room, fits):
    office, records = fleet.machine(), tmp_path / "records"
    with SmallDisk(office.state, f"{room}M") as disk:
        for version in (1, 2):  # the second counts on the room of the first
            said = kestrel(*publishing(office, write_random(records, 8 * MIB, version)), under=disk.enter).stdout
            assert len(snapshots(f"{disk.folder}/")) == fits
            assert (f'Leave "{records}" unchanged until the fleet has it: a snapshot would need' in said) != fits


def test_without_a_snapshot_a_laptop_waits_for_the_next_version(fleet, tmp_path):
    """A stated limit: the signed bytes are nowhere."""
    records, office = write_random(tmp_path / "maps/records", 300_000), fleet.machine()
    office.publish(records.parent)
    next(office.state.glob("versions/*/snapshot")).unlink()
    write_random(records, 300_000, seed=2)
    office.start().wait_for_log("Only its sound parts are offered")
    laptop = fleet.machine().start(peers=[office])
    laptop.wait_for("progress", version=1)
    office.publish(records.parent)
    assert laptop.wait_for("complete")["version"] == 2


def failing(office, calls, how):
    draft = office.state / "publisher/maps.snapshot"
    return ["strace", "-f", "-o", "/dev/null", "-P", draft, "-e", f"trace={calls}", "-e", f"inject={calls}:{how}"]


@pytest.mark.parametrize("calls", ["pwrite64", "fsync,fdatasync", "rename,renameat,renameat2"])
def test_a_snapshot_that_cannot_be_written_fails_no_publication(fleet, tmp_path, calls):
    office, tree = fleet.machine(), write_tree(tmp_path / "tree")
    said = kestrel(*publishing(office, tree), under=failing(office, calls, "error=ENOSPC")).stdout
    assert "unchanged until the fleet has it: no snapshot could be written" in said
    assert snapshots(office.state) == []
    office.verify()


@pytest.mark.parametrize("fault", [False, True])
def test_a_refused_folder_leaves_no_snapshot_and_is_searched_even_without_one(fleet, tmp_path, fault):
    office, tree = fleet.machine(), write_tree(tmp_path / "tree")
    subprocess.run(["tar", "czf", tree / "old.tar.gz", "-C", fleet.key.parent, "."], check=True)
    under = failing(office, "pwrite64", "error=ENOSPC") if fault else []
    assert 'old.tar.gz" to the whole fleet' in kestrel(*publishing(office, tree), under=under, code=2).stderr
    assert snapshots(office.state) == []


@pytest.mark.parametrize("then", ["publish", "run"])
def test_the_draft_of_a_killed_command_goes_but_not_that_of_a_running_one(fleet, tmp_path, then):
    office, tree = fleet.machine(), write_tree(tmp_path / "tree")
    killed = [*failing(office, "fsync,fdatasync", "signal=KILL"), KESTREL, *publishing(office, tree)]
    assert subprocess.run(killed, capture_output=True, check=False).returncode != 0
    [draft] = snapshots(office.state)
    with open(draft, "r+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        office.publish(tree, "orders")
        assert draft in snapshots(office.state)
    if then == "run":
        office.start()
    else:
        office.publish(tree, "orders")
    assert draft not in snapshots(office.state)


@pytest.mark.parametrize("peer_runs", [False, True])
def test_a_withdrawal_removes_every_snapshot_of_its_bundle_and_no_other(fleet, tmp_path, peer_runs):
    records = write_random(tmp_path / "maps/records", 4_000_000)
    office = fleet.source(write_random(tmp_path / "orders", 1000), name="orders")
    others = snapshots(office.state)
    office.publish(records.parent)
    with HeldLink(office, 3_200_000) as link:
        laptop = fleet.machine().start(peers=[link])
        link.wait_for_progress(laptop, lambda event: event["saved_bytes"] > 2_200_000, name="maps")
        office.publish(write_random(records, 4_000_000, seed=2).parent)
        wait_until(lambda: len(snapshots(office.state)) == 3, "the replaced version to be kept for the laptop")
        if not peer_runs:
            office.kill()
        kestrel(*signing(office, "withdraw", "maps"))
        assert snapshots(office.state) == others


def test_so_does_a_withdrawal_that_another_machine_has_signed(fleet, tmp_path):
    office = fleet.source(write_tree(tmp_path / "tree"))
    other = fleet.machine().start(peers=[office])
    other.wait_for("complete")
    assert snapshots(office.state)
    kestrel(*signing(other, "withdraw", "maps"))
    office.wait_for("withdrawn")
    wait_until(lambda: not snapshots(office.state), "the snapshot to go")
