"""What the peer, `status` and `verify` say about real file systems: beneath the cache, full, leased and unmounted."""

import fcntl
import mmap
import os
import shutil
import signal
import socket
import struct
import subprocess

import pytest
from databases import tampered
from harness import KESTREL, PATIENCE_S, WITHOUT_OVERRIDE, events_in, kestrel, snapshot, wait_until, write_random
from trees import homes, kept
from work import wait_until_pruned


class Volume:
    """An ext4 file system on a loop device, whose image can change unseen by the system's cache."""

    def __init__(self, folder, options, size, inodes):
        self.folder, self.image, self.options = folder, folder.with_suffix(".image"), options
        folder.mkdir()
        self.image.touch()
        os.truncate(self.image, size)
        self._run("mkfs.ext4", "-q", "-m0", "-b4096", f"-N{inodes}", self.image)
        self.mount()

    def mount(self):
        self._run("mount", "-o", f"loop,{self.options}", self.image, self.folder)

    def unmount(self):
        subprocess.run(["umount", "--lazy", self.folder], check=False)

    def cut_power(self):
        """Loses what is not synced. It must then be mounted again."""
        fd = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN
        os.close(fd)

    def decay(self, known_bytes):
        subprocess.run(["sync", "--file-system", self.folder], check=True)
        content = self.image.read_bytes()
        assert known_bytes in content
        with self.image.open("r+b") as medium:
            at = -1
            while (at := content.find(known_bytes, at + 1)) >= 0:  # a journal may have a second copy
                os.pwrite(medium.fileno(), b"decay", at)

    def fill(self):
        for name in ("ballast", "more ballast"):
            subprocess.run(
                ["dd", "if=/dev/zero", f"of={self.folder / name}", "bs=4k"], capture_output=True, check=False
            )
            subprocess.run(["sync", "--file-system", self.folder], check=True)

    @staticmethod
    def _run(*command):
        if not shutil.which(command[0]) or subprocess.run(command, check=False).returncode != 0:
            pytest.skip("it needs root and a loop device")


@pytest.fixture
def make_volume(tmp_path):
    volumes = []

    def make(options="defaults", size=32 << 20, inodes=2000):
        volumes.append(Volume(tmp_path / f"volume{len(volumes)}", options, size, inodes))
        return volumes[-1]

    yield make
    for volume in volumes:
        volume.unmount()


def write_tiles(folder, count=100, size=10_000):
    for i in range(count):
        write_random(folder / f"{i:04}", size, seed=i)
    return folder


def laptop_on(volume, fleet, with_state=False):
    laptop = fleet.machine()
    laptop.out = volume.folder / "out"
    if with_state:
        laptop.state = volume.folder / "state"
    return laptop


def named_by_verify(machine):
    return [event["path"] for event in events_in(machine.verify("--json", code=1).stdout, "mismatch")]


@pytest.mark.parametrize("options", ["defaults", "data=journal"])
def test_a_small_file_that_is_wrong_beneath_the_cache_is_named_and_mended(make_volume, fleet, tmp_path, options):
    volume, tiles = make_volume(options), write_tiles(tmp_path / "tiles")
    source, laptop = fleet.source(tiles), laptop_on(volume, fleet)
    laptop.start(peers=[source]).wait_for("complete")
    laptop.stop()
    volume.unmount()  # which empties the journal
    volume.mount()
    tile, signed = laptop.out / "maps/0050", (tiles / "0050").read_bytes()

    assert tile.read_bytes() == signed
    volume.decay(signed[5000:5032])
    assert tile.read_bytes() == signed, "the cache should hide it"
    assert named_by_verify(laptop) == [str(tile)]
    laptop.start(peers=[source]).wait_for("complete")
    assert laptop.events("discarded")
    laptop.verify()


def test_a_source_is_not_complete_while_its_medium_is_wrong(make_volume, fleet):
    volume = make_volume()
    tiles, source = write_tiles(volume.folder / "tiles"), fleet.machine()
    source.publish(tiles)
    volume.decay((tiles / "0050").read_bytes()[5000:5032])
    source.start().wait_for_log('0050" differs from what was signed')
    assert not source.events("complete")


@pytest.mark.parametrize("options", ["defaults", "data=journal"])
def test_verify_does_not_pass_a_mapped_file_from_the_cache(make_volume, fleet, tmp_path, options):
    volume, path = make_volume(options), write_random(tmp_path / "maps", 3_000_000)
    laptop = laptop_on(volume, fleet)
    laptop.start(peers=[fleet.source(path)]).wait_for("complete")
    laptop.stop()
    with (laptop.out / "maps").open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as viewer:
        assert viewer[:] == path.read_bytes()
        if options == "defaults":
            laptop.verify()
            volume.decay(viewer[2_048_000:2_048_032])
            assert named_by_verify(laptop) == [str(laptop.out / "maps")]
        else:
            assert named_by_verify(laptop) == []
            assert "Close that program" in laptop.verify(code=1).stdout
    laptop.verify(code=1 if options == "defaults" else 0)


def test_another_programs_lease_is_waited_out(fleet, tmp_path):
    laptop = fleet.machine().start(peers=[fleet.source(write_tiles(tmp_path / "tiles"))])
    laptop.wait_for("complete")
    laptop.stop()

    def under_lease(start):
        """Starts something, and gives the lease up once that has run into it."""
        with (laptop.out / "maps/0050").open("rb") as file:
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            started = start()
            wait_until(lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
        return started

    assert under_lease(lambda: subprocess.Popen([KESTREL, "verify", *laptop.places])).wait(PATIENCE_S) == 0
    under_lease(laptop.start).wait_for("complete")
    assert not laptop.events("discarded")
    assert "stuck" not in laptop.log()


def test_a_full_disk_does_not_hide_an_update_from_status_or_verify(make_volume, fleet, tmp_path):
    volume, source = make_volume(), fleet.source(write_random(tmp_path / "v1", 1000))
    laptop = laptop_on(volume, fleet, with_state=True)
    laptop.start(peers=[source]).wait_for("complete")
    volume.fill()
    source.publish(write_random(tmp_path / "v2", 100_000, seed=2))
    wait_until(lambda: laptop.status()[0]["problem"])
    laptop.kill()
    [shown] = laptop.status()
    assert (shown["version"], shown["complete"], shown["older_version"]) == (2, False, 1)
    assert "version 2 is incomplete" in laptop.verify(code=1).stdout


def test_status_shows_what_is_modified_and_then_where_it_is_kept(fleet, tmp_path):
    laptop = fleet.machine().start(peers=[fleet.source(write_tiles(tmp_path / "tiles", 3))])
    laptop.wait_for("complete")
    tile = laptop.out / "maps/0001"
    tile.chmod(0o644)
    with tile.open("r+b", buffering=0) as editor:
        editor.write(b"mine")
        wait_until(lambda: "0001" in (laptop.status()[0]["modified"] or ""))
        assert not laptop.status()[0]["complete"]
    wait_until(lambda: laptop.status()[0]["complete"] and kept(laptop))
    assert laptop.status()[0]["modified"] is None
    assert kept(laptop) == [homes(laptop)[0] / "maps/0001"]
    assert kept(laptop)[0].read_bytes().startswith(b"mine")


def test_damaged_records_are_named(fleet, tmp_path):
    laptop = fleet.machine().start(peers=[fleet.source(write_random(tmp_path / "file", 1000))])
    laptop.wait_for("complete")
    laptop.stop()
    for path in laptop.state.glob("versions/*/*"):
        path.write_bytes(bytes(path.stat().st_size))
    assert "maps v1 FAILED: its records are damaged" in laptop.verify(code=1).stdout
    assert [(shown["name"], shown["complete"]) for shown in laptop.status()] == [("maps", False)]


@pytest.mark.parametrize(
    ("inodes", "count", "words"), [(10_000, 5000, "in whole blocks"), (500, 600, "too few inodes")]
)
def test_small_files_that_do_not_fit_are_not_fetched(make_volume, fleet, tmp_path, inodes, count, words):
    volume = make_volume(size=16 << 20, inodes=inodes)
    laptop = laptop_on(volume, fleet)
    laptop.start(peers=[fleet.source(write_tiles(tmp_path / "tiles", count, 100))]).wait_for_log(words)
    assert os.statvfs(volume.folder).f_ffree > 0
    assert shutil.disk_usage(volume.folder).free > 0


def test_of_two_bundles_that_do_not_both_fit_one_is_installed(make_volume, fleet, tmp_path):
    volume, source = make_volume(), fleet.machine()
    size = shutil.disk_usage(volume.folder).free * 6 // 10
    for seed, name in enumerate(("first", "second")):
        source.publish(write_random(tmp_path / name, size, seed), name)
    laptop = laptop_on(volume, fleet, with_state=True)
    name = laptop.start(peers=[source.start()]).wait_for("complete")["name"]
    assert snapshot(laptop.out / name) == snapshot(tmp_path / name)
    laptop.wait_for_log("too full")


def test_a_drive_that_is_away_is_waited_for(make_volume, fleet, tmp_path):
    volume, source = make_volume(), fleet.source(write_tiles(tmp_path / "tiles"))
    laptop = laptop_on(volume, fleet)
    laptop.start(peers=[source]).wait_for("complete")
    volume.unmount()
    wait_until(lambda: "is not mounted" in (laptop.status()[0]["problem"] or ""))
    laptop.stop()
    laptop.start(peers=[source]).wait_for_log("is not mounted")
    assert list(volume.folder.iterdir()) == []
    volume.mount()
    laptop.wait_for("complete")
    assert laptop.events("progress")[-1]["packets_received"] == 0


def test_a_correction_that_comes_meanwhile_keeps_the_download(make_volume, fleet, tmp_path):
    volume, source = make_volume(size=128 << 20), fleet.source(write_tiles(tmp_path / "v1", size=300_000))
    laptop = laptop_on(volume, fleet)
    laptop.start("--down", "2mbit", peers=[source]).wait_for("progress", lambda it: it["decoded_bytes"] > 1_000_000)
    volume.unmount()
    laptop.wait_for_log("is not mounted")
    source.publish(write_tiles(tmp_path / "v2", count=101, size=300_000), "maps", "--priority", "1")
    laptop.wait_for("progress", version=2, phase="disk error")
    volume.mount()
    kestrel("limit", "--down", "none", "--config", "/dev/null", "--state", laptop.state)
    laptop.wait_for("complete", version=2)
    assert laptop.events("progress")[-1]["packets_innovative"] * 1376 < 30_000_000


def test_a_peer_whose_drive_is_away_offers_nothing_until_it_is_back(make_volume, fleet, tmp_path):
    volume, source = make_volume(), fleet.source(write_random(tmp_path / "maps", 3_000_000))
    laptop, late = laptop_on(volume, fleet), fleet.machine()
    laptop.start(peers=[source]).wait_for("complete")
    source.stop()
    laptop.stop()  # so that it has nothing in memory
    laptop.start().wait_for("complete")
    volume.unmount()
    late.start(peers=[laptop])
    wait_until(lambda: late.events("culprit") or any(e["phase"] == "no peer has it" for e in late.events("progress")))
    assert late.events("culprit") == []
    volume.mount()
    late.wait_for("complete")


@pytest.mark.parametrize("fault", ["the drive fails", ".", "maps", "maps/north"])
def test_a_peer_that_cannot_open_its_files_offers_nothing_until_it_can(make_volume, fleet, tmp_path, fault):
    volume, source = make_volume(), fleet.source(write_random(tmp_path / "maps/north/a", 3_000_000).parents[1])
    laptop, late = laptop_on(volume, fleet), fleet.machine()
    laptop.start(peers=[source]).wait_for("complete")
    source.stop()
    laptop.stop()  # so that it has nothing in memory
    laptop.launch([*WITHOUT_OVERRIDE, *laptop.command()])
    laptop.wait_for("complete")
    volume.cut_power() if fault == "the drive fails" else (laptop.out / fault).chmod(0)
    laptop.wait_for("progress", phase="disk error")
    late.start(peers=[laptop.wait_for("listening")["address"]])
    wait_until(lambda: late.events("culprit") or any(e["phase"] == "no peer has it" for e in late.events("progress")))
    assert late.events("culprit") == []
    if fault != "the drive fails":
        (laptop.out / fault).chmod(0o755)
        late.wait_for("complete")


def test_a_peer_that_cannot_enter_one_folder_serves_the_others(fleet, tmp_path):
    for seed, folder in enumerate(("north", "south", "west")):
        write_random(tmp_path / "maps" / folder / "a", 3_000_000, seed)
    source, holders = fleet.source(tmp_path / "maps"), {"north": fleet.machine(), "west": fleet.machine()}
    for holder in holders.values():
        holder.start(peers=[source]).wait_for("complete")
        holder.stop()  # so that it has nothing in memory
    source.stop()
    for closed, holder in holders.items():
        holder.launch([*WITHOUT_OVERRIDE, *holder.command()])
        holder.wait_for("complete")
        (holder.out / "maps" / closed).chmod(0)
        holder.wait_for("progress", phase="disk error")
    late = fleet.machine().start(peers=[holder.wait_for("listening")["address"] for holder in holders.values()])
    late.wait_for("complete")
    assert snapshot(late.out / "maps") == snapshot(tmp_path / "maps")


def test_what_status_shows_while_the_peers_syncs_fail_outlasts_a_power_cut(make_volume, fleet, held, tmp_path):
    volume = make_volume("commit=300", size=128 << 20)
    source = fleet.source(write_random(tmp_path / "maps", 30_000_000))
    laptop = laptop_on(volume, fleet, with_state=True)
    link = held(source, 2_000_000)
    link.wait_for_progress(laptop.start(peers=[link]), lambda event: event["decoded_bytes"] > 0)
    with tampered(laptop, "fsync,fdatasync,syncfs", "error=EIO") as entered:
        link.hold(after=20_000_000)
        entered("INJECTED")
        laptop.wait_for("progress", phase="disk error")
        told, shown = laptop.events("progress")[-1], laptop.status()[0]
        volume.cut_power()
        laptop.kill()
    source.stop()
    wait_until(lambda: subprocess.run(["umount", volume.folder], check=False).returncode == 0, "the unmounting")
    volume.mount()
    after = laptop.start().wait_for("progress")
    laptop.stop()
    for total in ("saved_bytes", "decoded_bytes"):
        assert told[total] <= shown[total] <= after[total]


def test_a_power_cut_brings_back_no_tree_whose_record_has_gone(make_volume, fleet, barrier, tmp_path):
    volume, source = make_volume("commit=300", size=128 << 20), fleet.source(write_tiles(tmp_path / "v1", 3))
    laptop = laptop_on(volume, fleet)
    laptop.start(peers=[source], env=barrier.env()).wait_for("complete")
    (first_record,) = (laptop.state / "versions").iterdir()
    with barrier.after("unlink", first_record) as gone:
        for version in (2, 3):
            files = write_random(tmp_path / f"v{version}/other", 40_000, version).parent
            source.publish(files, "maps", "--allow-shrink")
            wait_until(lambda n=version: gone.arrivals or len(laptop.events("complete")) == n)
        gone.wait()
        laptop.kill()
    volume.cut_power()
    wait_until(lambda: subprocess.run(["umount", volume.folder], check=False).returncode == 0, "the unmounting")
    volume.mount()
    laptop.start(peers=[source]).wait_for("complete", version=3)
    wait_until_pruned(laptop, homes_left=2)


def test_a_peer_joins_only_once_its_identity_is_saved_and_tells_the_service_manager_why(make_volume, fleet):
    volume = make_volume()
    laptop = laptop_on(volume, fleet, with_state=True)
    for folder in (laptop.state / "versions", laptop.out / ".kestrel"):
        folder.mkdir(parents=True)
    volume.fill()
    address = f"kestrel-test-{os.getpid()}"
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind("\0" + address)
        manager.settimeout(PATIENCE_S)
        laptop.launch(laptop.command(), env={**os.environ, "NOTIFY_SOCKET": "@" + address})
        assert b"READY=1\nSTATUS=Waiting for room" in manager.recv(200)
    assert not laptop.events("listening")
    (volume.folder / "ballast").unlink()
    laptop.wait_for("listening")
    assert (laptop.state / "identity").stat().st_size > 0


def test_a_restarted_peer_does_not_take_a_mapped_file_from_the_cache(make_volume, fleet, tmp_path):
    volume, path = make_volume("data=journal"), write_random(tmp_path / "maps", 3_000_000)
    laptop = laptop_on(volume, fleet)
    laptop.start(peers=[fleet.source(path)]).wait_for("complete")
    laptop.stop()
    volume.unmount()  # which empties the journal
    volume.mount()
    with (laptop.out / "maps").open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as viewer:
        assert viewer[:] == path.read_bytes()
        volume.decay(viewer[2_048_000:2_048_032])
        laptop.start().wait_for("complete")
        laptop.verify()
        assert not os.path.samestat(os.fstat(file.fileno()), (laptop.out / "maps").stat())


def test_a_mapped_publication_is_named_and_counts_once_it_can_be_read(make_volume, fleet):
    path, source = write_random(make_volume("data=journal").folder / "maps", 3_000_000), fleet.machine()
    source.publish(path)
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as viewer:
        assert viewer[:] == path.read_bytes()
        source.start().wait_for_log("Close that program")
        assert not source.events("complete")
    source.wait_for("complete")
