"""An update travels as a patch where that is cheaper, and as segments where it is not."""

import gzip
import os
import random
import shutil

import pytest
from harness import kestrel, snapshot, wait_until, write_random

SIZE = 4_000_000


def sprinkle(path, seed, every=1500, length=4):
    """Changes nearly every chunk."""
    draw, content = random.Random(seed), bytearray(path.read_bytes())
    for at in range(draw.randrange(every), len(content) - length, every):
        content[at : at + length] = draw.randbytes(length)
    path.write_bytes(content)


def received(peer):
    return peer.events("progress")[-1]["bytes_received"]


def update(peer, tree, *sources, options=()):
    """Returns the bytes that it took."""
    assert peer.start("--exit-when-complete", *options, peers=sources).wait_for_exit() == 0
    assert snapshot(peer.out / "maps") == snapshot(tree)
    return received(peer)


def serve(office, tree):
    """Publishes in place, and returns once the patch is on offer."""
    if office.process:
        office.stop()
    published = office.publish(tree)
    office.start().wait_for("complete", version=published["version"])
    return published


@pytest.fixture
def site(fleet, tmp_path):
    tree, office, laptop = tmp_path / "tree", fleet.machine(), fleet.machine()
    write_random(tree / "north.bin", SIZE)
    write_random(tree / "south.bin", SIZE // 4, seed=2)
    serve(office, tree)
    update(laptop, tree, office)
    return tree, office, laptop


def test_scattered_edits_cost_a_small_part_of_the_file_as_a_dry_run_foretells(fleet, site):
    tree, office, laptop = site
    sprinkle(tree / "north.bin", 1)
    places = [*office.places[:6], "--key", fleet.key]
    assert "A patch of" in kestrel("publish", tree, "--name", "maps", "--dry-run", *places).stdout
    assert not (office.state / "patches").exists()
    patch_bytes = serve(office, tree)["patch_bytes"]
    assert patch_bytes < update(laptop, tree, office) < SIZE / 20


def test_a_holder_that_has_restarted_passes_the_patch_on(fleet, site):
    tree, office, laptop = site
    other = fleet.machine()
    update(other, tree, office)
    sprinkle(tree / "north.bin", 1)
    serve(office, tree)
    update(laptop, tree, office)
    office.stop()
    laptop.start().wait_for("complete", version=2)
    other.start(peers=[laptop]).wait_for("complete", version=2)
    assert snapshot(other.out / "maps") == snapshot(tree)
    assert received(other) < SIZE / 20


def test_a_patch_that_follows_its_version_takes_over_from_the_segments(site):
    tree, office, laptop = site
    laptop.start("--link-rate", "1mbit", peers=[office]).wait_for("complete")
    sprinkle(tree / "north.bin", 1)
    office.publish(tree)
    laptop.wait_for("complete", version=2)
    assert snapshot(laptop.out / "maps") == snapshot(tree)
    assert received(laptop) < SIZE / 2


def test_a_laptop_three_versions_behind_takes_the_chain_and_installs_only_the_last(site):
    tree, office, laptop = site
    for seed in range(3):
        sprinkle(tree / ("south.bin" if seed == 1 else "north.bin"), seed)
        serve(office, tree)
    assert update(laptop, tree, office) < SIZE / 15
    assert {event["version"] for event in laptop.events("complete")} <= {1, 4}
    assert not list(laptop.state.glob("patches/maps/scratch"))


def test_a_chain_that_undoes_itself_is_left_alone(site):
    tree, office, laptop = site
    first = (tree / "north.bin").read_bytes()
    sprinkle(tree / "north.bin", 1, every=100, length=20)
    serve(office, tree)
    (tree / "north.bin").write_bytes(first)
    sprinkle(tree / "north.bin", 2, every=100_000)
    serve(office, tree)
    assert update(laptop, tree, office) < SIZE / 8


@pytest.mark.parametrize("harm", ["none", "flipped", "gone"])
def test_a_damaged_copy_costs_no_more_than_it_would_without_the_patch(fleet, site, harm):
    tree, office, laptop = site
    sprinkle(tree / "north.bin", 1, every=100, length=30)
    serve(office, tree)
    installed = laptop.out / "maps/north.bin"
    if harm == "gone":
        installed.unlink()
    elif harm == "flipped":
        os.chmod(installed, 0o644)
        sprinkle(installed, 2, every=SIZE)
    most = {"none": 0.45, "flipped": 0.85, "gone": 1.15}[harm]
    assert update(laptop, tree, office, options=["--link-rate", "40mbit"]) < most * SIZE


def test_an_edit_inside_gzip_costs_what_it_does_in_plain(site):
    tree, office, laptop = site
    draw = random.Random(1)
    rows = [f"{row},{draw.randrange(10**9)},water filters\n" for row in range(200_000)]
    (tree / "stock.csv.gz").write_bytes(gzip.compress("".join(rows).encode(), 6, mtime=0))
    serve(office, tree)
    whole = update(laptop, tree, office)
    (tree / "stock.csv.gz").write_bytes(gzip.compress("".join(rows[:9] + rows[10:]).encode(), 6, mtime=0))
    serve(office, tree)
    assert update(laptop, tree, office, options=["--link-rate", "2mbit"]) < whole / 20


def test_a_kill_keeps_what_has_come_of_a_patch(site):
    tree, office, laptop = site
    sprinkle(tree / "north.bin", 1, every=100, length=8)
    patch_bytes = serve(office, tree)["patch_bytes"]
    laptop.start("--link-rate", "100kbit", peers=[office])
    wait_until(lambda: any(path.stat().st_size > 60_000 for path in laptop.state.glob("patches/maps/*/packets*")))
    laptop.kill()
    update(laptop, tree, office)
    assert laptop.events("progress")[-1]["packets_innovative"] * 1152 < patch_bytes - 40_000


def test_without_the_last_files_publish_says_so_and_the_update_still_arrives(fleet, site):
    tree, office, laptop = site
    shutil.rmtree(office.state / "publisher/maps.snapshots")
    sprinkle(tree / "north.bin", 1)
    done = kestrel("publish", tree, "--name", "maps", "--key", fleet.key, *office.places[:6])
    assert "there is no patch" in done.stderr
    office.wait_for("complete", version=2)
    assert update(laptop, tree, office) > SIZE / 2


def test_a_withdrawal_takes_patches_and_copies_away(fleet, site):
    tree, office, laptop = site
    sprinkle(tree / "north.bin", 1)
    serve(office, tree)
    update(laptop, tree, office)
    assert list(laptop.state.glob("patches/maps/*"))
    kestrel("withdraw", "maps", "--key", fleet.key, *office.places[:6])
    laptop.start(peers=[office])
    wait_until(lambda: not list(laptop.state.glob("patches/maps/*")))
    assert not [*office.state.glob("patches/maps/*"), *office.state.glob("publisher/*.snapshots")]


def test_an_update_alone_goes_on_a_small_stick_and_names_the_version_that_it_needs(fleet, site, tmp_path):
    tree, office, laptop = site
    sprinkle(tree / "north.bin", 1)
    office.publish(tree)
    assert "as an update to v1" in kestrel("export", tmp_path / "stick", "--update", *office.places[:6]).stdout
    assert sum(path.stat().st_size for path in tmp_path.glob("stick/**/*") if path.is_file()) < SIZE / 50
    assert "have version 1 of maps" in kestrel("import", tmp_path / "stick", *fleet.machine().places, code=2).stderr
    kestrel("import", tmp_path / "stick", *laptop.places)
    assert snapshot(laptop.out / "maps") == snapshot(tree)
