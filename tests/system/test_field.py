"""Situations from the field that real processes can show."""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import KESTREL, events_in, kestrel, snapshot, wait_until, write_random, write_tree
from held_link import HeldHost, HeldLink

SLOW = ("--link-rate", "8mbit")


def under_way(event):
    """On a busy disk, the first sync can outlast a short download."""
    begun = event["saved_bytes"] > 0 or event["packets_innovative"] * 1376 > event["total_bytes"] / 2
    return begun and event["saved_bytes"] < event["total_bytes"]


@pytest.fixture
def file(tmp_path):
    return write_random(tmp_path / "file", 4_000_000)


def on_a_worse_machine(how, value="1"):
    shim = Path(KESTREL).with_name("libfield_shim.so")
    if not shim.exists():
        pytest.skip("the shim is built only with the tests")
    return {**os.environ, "LD_PRELOAD": str(shim), how: value, "ASAN_OPTIONS": "verify_asan_link_order=0"}


def skip_unless_able_to_mount():
    if not shutil.which("unshare") or subprocess.run(["unshare", "--mount", "true"], check=False).returncode:
        pytest.skip("needs the privilege to mount")


def test_a_full_disk_keeps_the_old_version_and_carries_on_once_there_is_room(fleet, tmp_path):
    skip_unless_able_to_mount()
    old, new = (write_random(tmp_path / f"v{version}", 2_000_000, seed=version) for version in (1, 2))
    source, peer = fleet.source(old), fleet.machine()
    peer.out.mkdir()
    small_disk = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs -o size=5M none "$0" && exec "$@"', peer.out]
    peer.launch([*small_disk, *peer.command(peers=[source])])
    peer.wait_for("complete", version=1)
    out = Path(f"/proc/{peer.process.pid}/root{peer.out}")
    ballast = write_random(out / "ballast", 2_000_000)

    source.publish(new)
    peer.wait_for_log("needs 2000000 more bytes")
    assert snapshot(out / "maps") == snapshot(old)
    ballast.unlink()
    peer.wait_for("complete", version=2)
    assert snapshot(out / "maps") == snapshot(new)


@pytest.mark.parametrize("place", ["state", "out"])
def test_a_peer_that_starts_on_a_full_disk_waits_for_room(fleet, tmp_path, place):
    skip_unless_able_to_mount()
    source, peer = fleet.source(write_random(tmp_path / "v1", 100_000)), fleet.machine()
    folder = getattr(peer, place)
    folder.mkdir()
    fill = 'mount -t tmpfs -o nr_inodes=100 none "$0" && (cd "$0"; mkdir ballast; touch $(seq -f ballast/%g 100); true)'
    full_disk = ["unshare", "--mount", "sh", "-c", fill + ' 2>/dev/null && exec "$@"', folder]
    peer.launch([*full_disk, *peer.command(peers=[source])])
    peer.wait_for_log("Waiting for room")
    shutil.rmtree(f"/proc/{peer.process.pid}/root{folder}/ballast")
    peer.wait_for("complete")


def test_tiny_files_cost_few_packets_more_than_their_bytes(fleet, tmp_path):
    tree = tmp_path / "tree"
    for i in range(10_000):
        write_random(tree / f"{i // 100}/{i}.tile", 300, seed=i)
    peer = fleet.machine().start(peers=[fleet.source(tree)])
    peer.wait_for("complete")
    assert peer.events("progress")[-1]["packets_innovative"] < 1.2 * 10_000 * 300 / 1376
    assert snapshot(peer.out / "maps") == snapshot(tree)


def test_small_buffers_get_one_notice(fleet, file):
    peer = fleet.machine().start(peers=[fleet.source(file)], env=on_a_worse_machine("SHIM_SMALL_BUFFERS"))
    peer.wait_for("complete")
    assert peer.log().count("net.core.rmem_max") == 1


def test_the_only_source_is_named_for_its_bad_memory_and_still_used(fleet, tmp_path):
    maps = write_random(tmp_path / "large", 40_000_000)
    source = fleet.source(maps, env=on_a_worse_machine("SHIM_BAD_MEMORY"))
    peer = fleet.machine().start(peers=[source])
    assert snapshot(Path(peer.wait_for("complete")["path"])) == snapshot(maps)
    assert {event["address"] for event in peer.events("culprit")} == {source.address}


def test_a_date_that_jumps_by_years_changes_nothing(fleet, file):
    peer = fleet.machine().start(*SLOW, peers=[fleet.source(file)], env=on_a_worse_machine("SHIM_WILD_DATE"))
    peer.wait_for("complete")
    assert "warning" not in peer.log()
    assert snapshot(peer.out / "maps") == snapshot(file)


def test_a_paused_peer_carries_on_where_it_was(fleet, file):
    with HeldLink(fleet.source(file), 2_000_000) as link:
        peer = fleet.machine().start(peers=[link])
        peer.wait_for("progress", under_way)
        peer.process.send_signal(signal.SIGSTOP)
        link.release()
        time.sleep(5)  # the pause itself, which outlasts the source's patience. A longer one does no harm
        peer.process.send_signal(signal.SIGCONT)
        peer.wait_for("complete")
    saved = [event["saved_bytes"] for event in peer.events("progress")]
    assert saved == sorted(saved)
    assert snapshot(peer.out / "maps") == snapshot(file)


def test_a_peer_that_starts_offline_waits_and_then_follows_its_new_address(fleet, file, lab):
    office, laptop = lab.namespace(), lab.namespace()
    office.add_switch("lan", "10.9.0.1/24")
    source = fleet.machine()
    source.publish(file)
    office.start(source, "--no-lan")
    held = HeldHost(laptop, 2_000_000)
    peer = laptop.start(fleet.machine(), "--no-lan", peers=["10.9.0.1"])
    peer.wait_for_log("offline")

    laptop.plug(office, "lan", "10.9.0.2/24")
    peer.wait_for("progress", under_way)
    laptop.ip("address del 10.9.0.2/24 dev eth0", "address add 10.9.0.3/24 dev eth0")
    held.release()
    peer.wait_for("complete")
    assert peer.log().count("offline") == 1
    assert snapshot(peer.out / "maps") == snapshot(file)


def test_a_second_peer_on_one_state_folder_stops_and_a_crash_needs_no_clean_up(fleet):
    machine = fleet.machine().start()
    wait_until((machine.state / "address").exists)
    wait_until((machine.state / "last-contact").exists)
    before = snapshot(machine.folder)
    assert "already running" in kestrel(*machine.command(listen=machine.address)[1:], code=2).stderr
    assert snapshot(machine.state) == before["state"]
    machine.kill()
    assert machine.start().stop() == 0


def test_memory_does_not_grow_with_the_bundle(fleet, tmp_path):
    def peak_bytes(name, size):
        path = tmp_path / name
        with path.open("wb") as file:
            file.writelines(os.urandom(1_000_000) for _ in range(size // 1_000_000))
        source.publish(path, name)
        peer.wait_for("complete", name=name)
        statuses = (Path(f"/proc/{machine.process.pid}/status").read_text() for machine in (source, peer))
        return [1024 * int(status.split("VmHWM:")[1].split()[0]) for status in statuses]

    if b"__sanitizer" in Path(KESTREL).read_bytes():
        pytest.skip("a sanitizer holds freed memory back")
    source = fleet.machine().start()
    peer = fleet.machine().start(peers=[source])
    for before, after in zip(peak_bytes("small", 40_000_000), peak_bytes("large", 400_000_000), strict=True):
        assert after - before < 100_000_000


@pytest.fixture
def fat32(tmp_path):
    """The top folder of a real FAT32 file system."""
    if not (shutil.which("mkfs.vfat") and shutil.which("fusefat") and os.access("/dev/fuse", os.W_OK)):
        pytest.skip("needs dosfstools, fusefat and FUSE")
    image, top = tmp_path / "stick.image", tmp_path / "stick"
    top.mkdir()
    # At this size fusefat does not know the free space. Nor can it ever resize a file.
    subprocess.run(["mkfs.vfat", "-F", "32", "-C", image, "40000"], check=True, capture_output=True)
    with subprocess.Popen(["fusefat", "-f", "-o", "rw+", image, top], stdout=subprocess.DEVNULL) as driver:
        wait_until(lambda: top.is_mount() or driver.poll() is not None)
        if not top.is_mount():
            pytest.skip("may not mount")
        yield top
        driver.terminate()  # it unmounts as it ends


def test_a_bundle_comes_off_a_fat32_stick_as_it_went_on(fleet, tmp_path, fat32):
    tree = write_tree(tmp_path / "tree")
    for name in ("a:b?", "Case", "case"):
        (tree / name).write_text(name)
    publisher, carrier = fleet.machine(), fleet.machine()
    publisher.publish(tree)
    kestrel("export", fat32, "--fleet", fleet.file, "--state", publisher.state)
    kestrel("import", fat32, *carrier.places)
    assert snapshot(carrier.out / "maps") == snapshot(tree)


def test_an_import_leaves_other_bundles_alone_and_announces_its_own_losses(fleet, tmp_path):
    maps, meds = write_random(tmp_path / "maps", 300_000), write_random(tmp_path / "meds", 200_000)
    carrier, publisher = fleet.machine(), fleet.machine()
    carrier.start("--seed-from", maps, peers=[fleet.source(maps)]).wait_for("complete")
    carrier.stop()
    before = carrier.status()
    publisher.publish(meds, "meds")
    kestrel("export", tmp_path / "stick", "--fleet", fleet.file, "--state", publisher.state)
    kestrel("import", tmp_path / "stick", *carrier.places)
    assert carrier.status()[:1] == before

    (carrier.out / "meds").write_bytes(b"")
    events = events_in(kestrel("import", tmp_path / "stick", *carrier.places, "--json").stdout)
    assert [event["event"] for event in events][-1] == "complete"
    assert sum(event["bytes"] for event in events if event["event"] == "discarded") == 200_000
