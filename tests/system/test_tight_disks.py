"""What is saved stays, and what fits goes ahead, on a disk with little room."""

import random
import shutil
import subprocess
from contextlib import contextmanager

import pytest
from harness import expect, kestrel, known_bug, snapshot, wait_until, write_random
from mounted import mounted, run
from small_disk import SmallDisk
from test_patched_updates import sprinkle, useful_bytes
from test_room import begin_both

MB = 1_000_000


@contextmanager
def volume(point, megabytes, kind="tmpfs"):
    point.mkdir(parents=True, exist_ok=True)
    if kind == "tmpfs":
        run("mount", "-t", "tmpfs", "-o", f"size={megabytes * MB}", "none", point)
    else:
        run("truncate", "-s", megabytes * MB, image := point.with_suffix(".image"))
        run(f"mkfs.{kind}", "-q", image)
        run("mount", "-o", "loop", image, point)
    try:
        yield
    finally:
        run("umount", "--lazy", point)


def leave_free(folder, megabytes):
    run("fallocate", "-l", shutil.disk_usage(folder).free - megabytes * MB, folder / "film")
    run("sync", "--file-system", folder)  # until then Btrfs may report that room as free


def spoil(path):
    with path.open("r+b") as file:
        file.write(b"spoilt")


def completions(laptop, name="maps"):
    return sum(event["name"] == name for event in laptop.events("complete"))


@pytest.mark.parametrize(("kind", "name"), [("ext4", "tiles"), ("exfat", "tiles"), ("exfat", "renamed")])
def test_a_correction_keeps_what_is_decoded_where_only_one_copy_fits(fleet, held, tmp_path, kind, name):
    tree = write_random(tmp_path / "tree/tiles", 36 * MB).parent
    office, laptop = fleet.source(tree), fleet.machine()
    link = held(office, 30 * MB)
    with mounted(kind, laptop.out):
        laptop.start(peers=[link])
        link.wait_for_progress(laptop, lambda event: event["decoded_bytes"] > 20 * MB)
        for machine in (laptop, office):
            machine.stop()
        decoded = laptop.status()[0]["decoded_bytes"]
        write_random(tree / "z-notes", 100)
        (tree / "tiles").rename(tree / name)
        office.publish(tree, "maps", "--allow-shrink")
        link.hold(after=100_000)
        office.start().wait_for("complete", version=2)
        laptop.start(peers=[link]).wait_for(
            "progress", lambda event: event["decoded_bytes"] > decoded - 3 * MB, version=2
        )
        link.release()
        laptop.wait_for("complete", version=2)
        laptop.verify()
        laptop.stop()


def scatter(data):
    for at in range(0, len(data), 60_000):
        data[at] ^= 1


def shift(data):
    data[5000:5000] = b"x" * 777


def scatter_and_shift(data):
    scatter(data)
    shift(data)


@pytest.mark.parametrize(
    ("kind", "correct"),
    [
        *[(kind, scatter) for kind in ("ext4", "exfat", "ntfs")],
        *[(kind, shift) for kind in ("btrfs", "exfat")],
        *[(kind, scatter_and_shift) for kind in ("ext4", "btrfs")],
        pytest.param("exfat", scatter_and_shift, marks=known_bug("a disk with no holes cannot shift chunks")),
    ],
)
def test_so_does_one_that_changes_or_moves_every_segment(fleet, held, tmp_path, kind, correct):
    tiles = write_random(tmp_path / "tree/tiles", 40 * MB)
    office, laptop = fleet.source(tiles.parent), fleet.machine()
    link = held(office, 30 * MB)
    with mounted(kind, laptop.out):
        if kind == "btrfs":
            leave_free(laptop.out, 44)
        laptop.start(peers=[link])
        link.wait_for_progress(laptop, lambda event: event["decoded_bytes"] > 20 * MB)
        for machine in (laptop, office):
            machine.stop()
        decoded = laptop.status()[0]["decoded_bytes"]
        correct(data := bytearray(tiles.read_bytes()))
        tiles.write_bytes(data)
        office.publish(tiles.parent, "maps")
        office.start().wait_for("complete", version=2)
        link.release()
        laptop.start(peers=[link]).wait_for("complete", version=2)
        laptop.verify()
        laptop.stop()
    expect(useful_bytes(laptop) < len(data) - decoded * 3 / 4, "saved bytes were fetched again")


def test_a_correction_uses_a_half_fetched_patch_with_no_room_for_scratch(fleet, held, tmp_path):
    files = [write_random(tmp_path / f"tree/{number}", MB + 1, number) for number in range(20)]
    office, laptop = fleet.source(tmp_path / "tree"), fleet.machine()
    laptop.state, laptop.out = tmp_path / "disk/state", tmp_path / "disk/out"
    with volume(tmp_path / "disk", 90):
        laptop.start(peers=[office]).wait_for("complete")
        for machine in (laptop, office):
            machine.stop()
        for number, file in enumerate(files):
            file.write_bytes(file.read_bytes() + random.Random(100 + number).randbytes(MB))
        office.publish(tmp_path / "tree")
        office.start().wait_for("complete", version=2)
        laptop.start(peers=[link := held(office, 16 * MB)])

        def patch_bytes():
            return sum(data.stat().st_blocks * 512 for data in laptop.state.glob("patches/maps/*/data"))

        wait_until(lambda: patch_bytes() > 10 * MB)
        for machine in (laptop, office):
            machine.stop()
        fetched = patch_bytes()
        link.release()
        office.publish(write_random(tmp_path / "tree/notes", 100).parent)
        office.start().wait_for("complete", version=3)
        laptop.start(peers=[link]).wait_for("complete", version=3)
        laptop.stop()
        assert useful_bytes(laptop) < 22 * MB - fetched


def test_a_bundle_that_only_has_dropped_gives_up_its_download_and_says_so(fleet, held, tmp_path):
    office, laptop = fleet.source(write_random(tmp_path / "south", 20 * MB), name="south"), fleet.machine()
    office.publish(write_random(tmp_path / "north", 20 * MB, seed=2), "north")
    with volume(laptop.out, 25):
        laptop.start("--only", "south", peers=[link := held(office, 15 * MB)])
        link.wait_for_progress(laptop, lambda event: event["decoded_bytes"] > 8 * MB)
        laptop.stop()
        laptop.start("--only", "north", peers=[office]).wait_for("complete", name="north")
        laptop.stop()
    assert [event["name"] for event in laptop.events("discarded")] == ["south"]


@known_bug("a dropped bundle keeps the version that a restored state folder has on record, though a later one is shown")
def test_and_its_previous_version_after_a_restore(fleet, tmp_path):
    office, laptop = fleet.source(write_random(tmp_path / "south", 8 * MB), name="south"), fleet.machine()
    with volume(laptop.out, 100):
        laptop.start(peers=[office]).wait_for("complete")
        laptop.stop()
        backup = shutil.copytree(laptop.state, tmp_path / "backup")
        office.publish(write_random(tmp_path / "south", 8 * MB, seed=2), "south")
        laptop.start(peers=[office]).wait_for("complete", version=2)
        laptop.stop()
        shutil.rmtree(laptop.state)
        backup.rename(laptop.state)
        leave_free(laptop.out, 4)
        office.publish(write_random(tmp_path / "north", 8 * MB, seed=3), "north")
        laptop.start("--only", "north", peers=[office])
        wait_until(lambda: (laptop.out / "north").exists() or "is stuck" in laptop.log())
        laptop.stop()
        expect((laptop.out / "north").exists(), "it waits for room")


@known_bug("nothing tells a part of an archive from an encrypted database")
def test_an_unchanged_part_of_an_archive_needs_no_room(fleet, tmp_path):
    tree = write_random(tmp_path / "tree/archive.ab", 8 << 20).parent
    office, laptop = fleet.source(tree), fleet.machine()
    with volume(laptop.out, 14):
        laptop.start(peers=[office]).wait_for("complete")
        office.publish(write_random(tree / "notes", 100).parent)
        wait_until(lambda: completions(laptop) == 2 or "too full" in laptop.log())
        laptop.stop()
    expect(completions(laptop) == 2, "the update waits for room for a copy")


def test_a_bundle_that_cannot_fit_leaves_another_its_patches(fleet, tmp_path):
    tiles = write_random(tmp_path / "tree/tiles", MB)
    office, laptop = fleet.source(tiles.parent), fleet.machine()
    laptop.state, laptop.out = tmp_path / "disk/state", tmp_path / "disk/out"
    with volume(tmp_path / "disk", 100):
        laptop.start(peers=[office]).wait_for("complete")
        (tmp_path / "imagery").write_bytes(b"x" * 110 * MB)
        for machine in (laptop, office):
            machine.stop()
        sprinkle(tiles, 1)
        office.publish(tiles.parent)
        office.start().wait_for("complete", version=2)
        laptop.start(peers=[office]).wait_for("complete", version=2)
        [patch] = laptop.state.glob("patches/maps/*/data")
        office.publish(tmp_path / "imagery", "imagery")
        laptop.wait_for_log("too full for imagery")
        sprinkle(tiles, 2)
        office.publish(tiles.parent)
        laptop.wait_for("complete", version=3)
        assert patch.exists()
        laptop.stop()


def roll_back_with_no_room_for_a_copy(fleet, tmp_path, name, size):
    """Returns the bytes that the laptop fetches for it."""
    tree = write_random(tmp_path / "v1" / name, size).parent
    if name.endswith(".mbtiles"):
        with (tree / name).open("r+b") as file:
            file.write(b"SQLite format 3\0")
    office, laptop = fleet.source(tree), fleet.machine()
    with volume(laptop.out, 146):
        laptop.start(peers=[office]).wait_for("complete")
        office.publish(write_random(tmp_path / "v2" / name, 1000).parent, "maps", "--allow-shrink")
        laptop.wait_for("complete", version=2)
        laptop.stop()
        dated = (laptop.out / "maps" / name).stat().st_mtime
        kestrel("rollback", "maps", 1, "--key", fleet.key, *office.places[:6])
        laptop.start(peers=[office]).wait_for("complete", version=3)
        assert snapshot(laptop.out / "maps") == snapshot(tree)
        assert (laptop.out / "maps" / name).stat().st_mtime > dated
        laptop.stop()
    return useful_bytes(laptop)


def test_a_rollback_needs_no_room_for_the_files_that_are_still_there(fleet, tmp_path):
    assert roll_back_with_no_room_for_a_copy(fleet, tmp_path, "tiles", 75 * MB) < MB


def test_nor_for_a_database(fleet, tmp_path):
    assert roll_back_with_no_room_for_a_copy(fleet, tmp_path, "tiles.mbtiles", 18_310 * 4096) < MB


def test_blocks_beyond_the_end_of_the_packet_log_keep_no_version_out(fleet, tmp_path):
    office, laptop = fleet.source(write_random(tmp_path / "tiles", 20 * MB)), fleet.machine()
    laptop.state, laptop.out = laptop.folder / "disk/state", laptop.folder / "disk/out"
    with volume(laptop.state.parent, 60, "ext4"):
        laptop.start("--down", "200kbit", peers=[office])
        laptop.wait_for("progress", lambda it: it["saved_bytes"] > it["decoded_bytes"])
        office.stop()
        (log,) = laptop.state.glob("versions/*/packets")
        run("fallocate", "--keep-size", "-l", 25 * MB, log)  # as XFS does for a file that grows
        leave_free(laptop.out, 5)
        office.start(peers=[laptop])
        wait_until(lambda: log.stat().st_blocks * 512 < 10 * MB or "too full" in laptop.log())
        assert "too full" not in laptop.log()
        laptop.stop()


def test_a_repair_gets_the_room_of_another_bundles_previous_version(fleet, tmp_path):
    office, laptop = fleet.source(write_random(tmp_path / "v1/a", 20 * MB).parent, name="tools"), fleet.machine()
    (tiles := write_random(tmp_path / "maps/tiles", 0)).write_bytes(b"x" * 80 * MB)
    with volume(laptop.out, 172):
        laptop.start(peers=[office]).wait_for("complete")
        office.publish(write_random(tmp_path / "v2/a", 1000).parent, "tools", "--allow-shrink")
        laptop.wait_for("complete", version=2)
        office.publish(tiles.parent)
        laptop.wait_for("complete", name="maps")
        spoil(laptop.out / "maps/tiles")
        wait_until(lambda: completions(laptop) >= 2)
        laptop.stop()


def test_a_sparse_file_is_repaired_though_it_is_longer_than_the_disk(fleet, tmp_path):
    run("truncate", "-s", 60 * MB, image := write_random(tmp_path / "tree/image", MB))
    office, laptop = fleet.source(image.parent), fleet.machine()
    with volume(laptop.out, 20):
        laptop.start(peers=[office]).wait_for("complete")
        spoil(laptop.out / "maps/image")
        wait_until(lambda: completions(laptop) >= 2)
        laptop.stop()


def test_blocks_that_an_insertion_has_shifted_need_room_though_the_disk_can_share(fleet, tmp_path):
    tiles = write_random(tmp_path / "tree/tiles", 30 * MB)
    office, laptop = fleet.source(tiles.parent), fleet.machine()
    with volume(laptop.out, 320, "btrfs"):
        laptop.start(peers=[office]).wait_for("complete")
        leave_free(laptop.out, 20)
        tiles.write_bytes(b"new" + tiles.read_bytes())
        office.publish(tiles.parent)
        laptop.wait_for_log("too full for maps")
        assert shutil.disk_usage(laptop.out).free > 15 * MB
        laptop.stop()


def test_a_restart_leaves_the_room_to_a_download_of_many_small_files(fleet, held, barrier, tmp_path):
    for number in range(3000):
        write_random(tmp_path / "forms" / str(number), 800, number)
    source, laptop = fleet.source(tmp_path / "forms"), fleet.machine()
    link = held(source, 1_000_000)
    with SmallDisk(laptop.out, "20M") as disk:
        laptop.launch([*disk.enter, *laptop.command(peers=[link])])
        laptop.wait_for("progress", lambda event: event["saved_bytes"] > 0)
        laptop.stop()
        link.release()
        source.publish(write_random(tmp_path / "film", 11_000_000), "film")
        [staged] = disk.folder.glob(".kestrel/maps@" + "?" * 16)
        with barrier.before("stat", laptop.out / ".kestrel" / staged.name / "0"):
            laptop.launch([*disk.enter, *laptop.command(peers=[source])], env=barrier.env())
            wait_until(lambda: "too full for film" in laptop.log() or laptop.events("complete"))
            taken = laptop.events("complete")
        laptop.stop()
    assert not taken


def test_one_of_two_bundles_finishes_on_exfat_when_the_room_for_both_is_taken_early(fleet, held, tmp_path):
    source, laptop = fleet.machine(), fleet.machine()
    for name in ("maps", "books"):
        for number in range(30):
            write_random(tmp_path / name / str(number), 600_000, f"{name} {number}")
        source.publish(tmp_path / name, name)
    link = held(source.start())
    with mounted("exfat", laptop.out):
        begin_both(laptop, laptop.command(peers=[link]), link, total=0)
        laptop.stop()
        link.release()
        subprocess.run(["sh", "-c", 'cat /dev/zero > "$0"', laptop.out / "film"], capture_output=True, check=False)
        laptop.start(peers=[source])
        wait_until(lambda: laptop.events("complete") or laptop.log().count("is too full") >= 2)
        laptop.stop()
        assert laptop.events("complete")
        laptop.verify("--name", laptop.events("complete")[0]["name"])
