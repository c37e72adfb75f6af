"""Bytes that a laptop has already, or that repeat within a bundle, cross its link once. Zeros take no room."""

import os

from harness import snapshot, write_random

MB = 1_000_000
SYMBOL_BYTES = 1376


def useful_bytes(laptop, name):
    laptop.wait_for("complete", name=name)
    return (
        SYMBOL_BYTES * [event for event in laptop.events("progress") if event["name"] == name][-1]["packets_innovative"]
    )


def test_a_file_under_many_names_and_in_another_bundle_is_fetched_once(fleet, tmp_path):
    tool = write_random(tmp_path / "maps/tool", 2 * MB)
    for alias in range(4):
        os.link(tool, tmp_path / f"maps/alias{alias}")
    source = fleet.source(tmp_path / "maps")
    laptop = fleet.machine().start(peers=[source])
    assert useful_bytes(laptop, "maps") < 2.3 * MB

    write_random(tmp_path / "forms/note", 1000, seed=5)
    os.link(tool, tmp_path / "forms/renamed")
    source.publish(tmp_path / "forms", "forms")
    assert useful_bytes(laptop, "forms") < 0.02 * MB
    for name in ("maps", "forms"):
        assert snapshot(laptop.out / name) == snapshot(tmp_path / name)


def test_a_sparse_file_stays_sparse(fleet, tmp_path):
    image = write_random(tmp_path / "maps/disk.img", 100_000)
    os.truncate(image, 16 * MB)
    source = fleet.source(image.parent)
    laptop = fleet.machine().start(peers=[source])
    laptop.wait_for("complete")
    for copy in (laptop.out / "maps/disk.img", *source.state.glob("versions/*/snapshot")):
        assert copy.read_bytes() == image.read_bytes()
        assert copy.stat().st_blocks * 512 < MB
