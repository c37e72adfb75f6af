"""Other programs and people change a peer's files in ways that are easy to miss."""

import mmap
import os
import shutil
import signal
import subprocess
import tempfile
import urllib.request
from pathlib import Path

import pytest
from harness import Fleet, kestrel, snapshot, wait_until, write_random, write_tree
from trees import replaced
from work import kept_files


def bytes_read(machine):
    return int(Path(f"/proc/{machine.process.pid}/io").read_text().split()[1])


def test_a_source_notices_a_write_through_a_mapping_that_was_already_dirty(fleet, barrier, tmp_path):
    path = write_random(tmp_path / "maps", 200_000_000)
    source = fleet.machine()
    source.publish(path)
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        memory[0] ^= 0  # only the first write to a clean page moves the file's times
        with barrier.after("read", path, skip=9) as tenth:  # of all its threads together
            source.launch(source.command(), env=barrier.env())
            tenth.wait()
            assert 10_000_000 < bytes_read(source) < len(memory)
            memory[0] ^= 1
        wait_until(lambda: source.events("complete") or "differs from what was signed" in source.log())
    path.unlink()
    assert not source.events("complete")


@pytest.fixture
def fleet_on_tmpfs():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        fleet = Fleet(Path(folder))
        yield fleet
        fleet.close()


def test_a_staged_file_on_tmpfs_is_repaired_after_a_write_through_a_mapping(fleet_on_tmpfs, held, tmp_path):
    path = write_random(tmp_path / "maps", 2_000_000)
    link = held(fleet_on_tmpfs.source(path), 1_600_000)
    peer = fleet_on_tmpfs.machine().start(peers=[link])
    peer.wait_for("progress", lambda event: event["decoded_bytes"] > 0)
    with next(peer.out.glob(".kestrel/maps@*")).open("r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        memory[next(at for at in range(len(memory)) if memory[at])] ^= 1
    link.release()
    peer.wait_for("complete")
    assert snapshot(peer.out / "maps") == snapshot(path)


def test_a_change_that_leaves_no_trace_in_a_files_times_is_found_unasked(fleet_on_tmpfs, tmp_path):
    path = write_random(tmp_path / "maps", 300_000)
    source = fleet_on_tmpfs.source(path)
    seed = write_random(fleet_on_tmpfs.folder / "seed", 300_000)
    peer = fleet_on_tmpfs.machine().start(peers=[source])
    seeder = fleet_on_tmpfs.machine().start("--seed-from", seed, peers=[source])
    for machine, copy in ((peer, peer.out / "maps"), (seeder, seed)):
        machine.wait_for("complete")
        with copy.open("r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
            memory[1000] ^= 1
    for machine in (peer, seeder):
        machine.wait_for("discarded")
    assert not seeder.status()[0]["complete"]
    wait_until(lambda: len(peer.events("complete")) == 2)
    assert snapshot(peer.out / "maps") == snapshot(path)


@pytest.fixture
def volume(tmp_path):
    """A file system, and the image beneath it, whose bytes can change unseen by the system's cache."""
    folder, image = tmp_path / "volume", tmp_path / "image"
    folder.mkdir()
    image.touch()
    os.truncate(image, 32 << 20)
    for command in (["mkfs.ext4", "-q", image], ["mount", "-o", "loop", image, folder]):
        if not shutil.which(command[0]) or subprocess.run(command, check=False).returncode != 0:
            pytest.skip("it needs root and a loop device")
    yield folder, image
    subprocess.run(["umount", "--lazy", folder], check=True)


def test_wrong_bytes_on_the_medium_are_found_though_the_cache_has_the_right_ones(volume, fleet, tmp_path):
    folder, image = volume
    path = write_random(tmp_path / "maps", 5_000_000)
    signed = path.read_bytes()
    peer = fleet.machine()
    peer.out = folder / "out"

    def decay(offset):
        with image.open("r+b") as file, mmap.mmap(file.fileno(), 0) as medium:
            while (at := medium.find(signed[offset : offset + 16])) >= 0:  # a repair leaves the old blocks too
                medium[at] ^= 1

    peer.start(peers=[fleet.source(path)]).wait_for("complete")
    decay(3_000_000)
    peer.wait_for("discarded")
    wait_until(lambda: len(peer.events("complete")) == 2)
    peer.stop()
    peer.verify()
    decay(1_000_000)
    assert "differs" in peer.verify(code=1).stdout


def test_complete_rests_on_the_medium_and_not_on_the_cache(volume, fleet, tmp_path):
    folder, image = volume
    path = write_random(tmp_path / "maps", 5_000_000)
    source, peer = fleet.source(path), fleet.machine()
    peer.out = folder / "out"
    peer.start(peers=[source]).wait_for("complete")
    peer.stop()
    assert (peer.out / "maps").read_bytes() == path.read_bytes()  # so the cache has the right bytes
    with image.open("r+b") as file, mmap.mmap(file.fileno(), 0) as medium:
        medium[medium.find(path.read_bytes()[3_000_000:3_000_016])] ^= 1
    peer.start(peers=[source]).wait_for("complete")
    kinds = [event["event"] for event in peer.events()]
    assert "discarded" in kinds[: kinds.index("complete")]
    peer.verify()


def metrics(machine):
    """What the running peer says of itself, to the fleet's view too."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(machine.wait_for("http")["url"] + "metrics") as page:
        return page.read().decode()


def verified(machine):
    return 'kestrel_bundle_complete{bundle="maps"} 1' in metrics(machine)


def append_to(path):
    with path.open("a") as file:
        file.write("more")


def start_unprivileged(machine, *options, peers):
    """Modes do not bind root, unless it gives up the capabilities that pass them."""
    limits = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []
    machine.launch([*limits, *machine.command(*options, peers=peers)])
    return machine


@pytest.mark.parametrize(
    "change",
    [
        lambda top: append_to(top / "notes.txt"),
        lambda top: (top / "maps/north.bin").unlink(),
        lambda top: write_random(top / "tool", 5000, seed=9),
    ],
    ids=["grown", "removed", "rewritten"],
)
def test_a_copy_that_cannot_be_repaired_is_no_longer_complete(fleet, tmp_path, change):
    tree = write_tree(tmp_path / "tree")
    peer = start_unprivileged(fleet.machine(), "--http", "0", peers=[fleet.source(tree)])
    peer.wait_for("complete")
    wait_until(lambda: verified(peer))
    top = peer.out / "maps"
    peer.process.send_signal(signal.SIGSTOP)
    for name in ("notes.txt", "tool"):
        (top / name).chmod((top / name).stat().st_mode | 0o200)
    change(top)
    peer.out.chmod(0o555)  # so its link cannot be replaced
    peer.process.send_signal(signal.SIGCONT)
    wait_until(lambda: "Permission denied" in (peer.status()[0]["problem"] or ""))
    assert not peer.status()[0]["complete"]
    wait_until(lambda: not verified(peer))

    peer.out.chmod(0o755)
    wait_until(lambda: len(peer.events("complete")) == 2)
    assert snapshot(top) == snapshot(tree)
    assert all("damaged or missing" not in loss["reason"] for loss in peer.events("discarded")), "announced twice"


def test_an_added_file_in_a_read_only_folder_is_named_and_stops_nothing_else(fleet, tmp_path):
    source = fleet.source(write_tree(tmp_path / "v1"))
    peer = start_unprivileged(fleet.machine(), peers=[source])
    peer.wait_for("complete")
    write_random(peer.out / "maps/nothing/diary", 100).parent.chmod(0o555)
    write_random(peer.out / "maps/plan", 100)
    for version in (2, 3):
        source.publish(write_tree(tmp_path / f"v{version}", seed=version + 5))
        peer.wait_for("complete", version=version)
    peer.wait_for_log("nothing/diary")
    oldest = replaced(peer)[0]
    wait_until(lambda: sorted(os.listdir(oldest)) == ["nothing", "plan"])
    assert kept_files(peer) == [oldest / "nothing/diary", oldest / "plan"]


def test_a_read_only_output_folder_holds_up_its_update_and_is_named_once(fleet, tmp_path):
    source = fleet.source(write_tree(tmp_path / "v1"))
    peer = start_unprivileged(fleet.machine(), peers=[source])
    peer.wait_for("complete")
    peer.out.chmod(0o555)
    source.publish(write_tree(tmp_path / "v2", seed=5))
    peer.wait_for_log("Permission denied")
    peer.wait_for_log("is stuck")  # which takes several retries
    assert snapshot(peer.out / "maps") == snapshot(tmp_path / "v1")
    peer.out.chmod(0o755)
    peer.wait_for("complete", version=2)
    assert peer.log().count("cannot swap") == 1
    kestrel("verify", *peer.places[:6])  # with no --out, it looks where the peer installed


@pytest.mark.parametrize(
    "change",
    [
        lambda top: append_to(top / "notes.txt"),
        lambda top: (top / "empty").unlink(),
        lambda top: (top / "tool").chmod(0o644),
    ],
    ids=["grown", "an empty file removed", "no longer executable"],
)
def test_a_source_is_no_longer_verified_after_a_change_that_spoils_no_segment(fleet, tmp_path, change):
    tree = write_tree(tmp_path / "tree")
    source = fleet.source(tree, "--http", "0")
    wait_until(lambda: verified(source))
    change(tree)
    wait_until(lambda: not verified(source) and not source.status()[0]["complete"])


@pytest.mark.parametrize("change", [lambda path: write_random(path, 600_000, 2), Path.unlink], ids=["edit", "removal"])
def test_a_seed_that_changes_once_complete_is_reported_as_modified_until_it_is_right(fleet, tmp_path, change):
    source, seed = fleet.source(write_tree(tmp_path / "tree")), write_tree(tmp_path / "seed")
    peer = fleet.machine().start("--seed-from", seed, "--http", "0", peers=[source])
    peer.wait_for("complete", path=str(seed))
    change(seed / "maps/north.bin")
    wait_until(lambda: '{bundle="maps",state="modified"} 1' in metrics(peer), "the state to say so")
    write_random(seed / "maps/north.bin", 600_000)
    wait_until(lambda: verified(peer), "the seed to count again")


def test_a_peer_starts_again_after_its_seed_has_gone(fleet, tmp_path):
    path, seed = write_random(tmp_path / "maps", 300_000), write_random(tmp_path / "stick/maps", 300_000)
    source, peer = fleet.source(path), fleet.machine()
    peer.start("--seed-from", seed, peers=[source]).wait_for("complete", path=str(seed))
    peer.stop()
    seed.unlink()
    peer.start("--seed-from", seed, peers=[source]).wait_for("complete", path=str(peer.out / "maps"))
    assert snapshot(peer.out / "maps") == snapshot(path)
    assert str(seed) in peer.log()


@pytest.mark.parametrize("change", ["edit", "removal"])
def test_a_file_that_is_changed_in_a_slow_switch_is_repaired_before_complete(fleet, barrier, tmp_path, change):
    source = fleet.source(write_random(tmp_path / "v1/doses", 1000).parent)
    laptop = fleet.machine().start(peers=[source], env=barrier.env())
    laptop.wait_for("complete")
    signed, doses = write_random(tmp_path / "v2/doses", 1000, seed=2), laptop.out / "maps/doses"
    with barrier.after("exchange", doses.parent) as switched:
        source.publish(signed.parent, "maps", "--allow-shrink")
        switched.wait()
        doses.chmod(0o644)
        doses.write_text("edited") if change == "edit" else doses.unlink()
    laptop.wait_for("complete", version=2)
    told = [event["event"] for event in laptop.events() if event.get("version") == 2]
    assert "discarded" in told[: told.index("complete")]
    assert snapshot(doses.parent) == snapshot(signed.parent)
