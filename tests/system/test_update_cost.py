"""What an update costs a link, and what publish says of that beforehand."""

import lzma
import os
import random
import shutil

import pytest
from harness import kestrel, snapshot, write_random


def received(peer, version, name="maps"):
    """The data that has come for that version, with the headers of its packets."""
    peer.wait_for("complete", name=name, version=version)
    last = [event for event in peer.events("progress") if (event["name"], event["version"]) == (name, version)][-1]
    return last["packets_innovative"] * 1210


def records(count, seed):
    dice = random.Random(seed)
    return "".join(f"{dice.randrange(10**6)},clinic {dice.randrange(50)},in stock\n" for _ in range(count)).encode()


def test_a_dry_run_foretells_what_a_laptop_fetches(fleet, tmp_path):
    tree = tmp_path / "tree"
    for number in range(40):
        write_random(tree / f"tile{number}", 30_000 + 1000 * number, seed=number)
    (tree / "stock.csv").write_bytes(records(80_000, 1))
    shutil.copy(write_random(tree / "tool", 2_000_000, seed=99), tree / "tool-again")
    office = fleet.machine()
    first = office.publish(tree)
    laptop = fleet.machine().start(peers=[office.start()])
    assert received(laptop, 1) == pytest.approx(first["first_fetch_bytes"], rel=0.1)

    (tree / "tile7").rename(tree / "a-moved-tile")
    write_random(tree / "tile20", 200_000, seed=100)
    with (tree / "stock.csv").open("ab") as stock:
        stock.write(records(20_000, 2))
    told = kestrel("publish", tree, "--name", "maps", "--dry-run", *office.places[:6]).stdout
    assert "A machine that has v1 will fetch about" in told
    foretold = office.publish(tree)
    assert foretold["archives"] == []
    assert received(laptop, 2) == pytest.approx(foretold["fetch_bytes"], rel=0.15)


@pytest.mark.parametrize("second_name", ["stock-1.csv.xz", "stock-2.csv.xz"])
def test_it_names_an_archive_that_defeats_reuse(fleet, tmp_path, second_name):
    tree, office = tmp_path / "tree", fleet.machine()
    write_random(tree / "photo.jpg", 400_000)
    (tree / "stock-1.csv.xz").write_bytes(lzma.compress(records(40_000, 1), preset=0))
    assert office.publish(tree)["archives"] == []
    (tree / "stock-1.csv.xz").unlink()
    (tree / second_name).write_bytes(lzma.compress(b"one more row\n" + records(40_000, 1), preset=0))
    write_random(tree / "photo.jpg", 400_000, seed=2)
    told = kestrel("publish", tree, "--name", "maps", "--dry-run", *office.places[:6]).stdout
    assert f'"{second_name}" is a compressed archive' in told
    assert office.publish(tree)["archives"] == [second_name]


def test_repeated_bytes_and_those_of_another_bundle_cross_the_link_once(fleet, tmp_path):
    tool = write_random(tmp_path / "first/tool", 2_000_000)
    for number in range(4):
        os.link(tool, tool.with_name(f"alias{number}"))
    office = fleet.source(tool.parent)
    laptop = fleet.machine().start(peers=[office])
    assert received(laptop, 1) < 2_300_000

    write_random(tmp_path / "second/notes", 100_000, seed=2)
    shutil.copy(tool, tmp_path / "second/renamed")
    office.publish(tmp_path / "second", "kit")
    assert received(laptop, 1, "kit") < 130_000
    assert snapshot(laptop.out / "maps") == snapshot(tmp_path / "first")
    assert snapshot(laptop.out / "kit") == snapshot(tmp_path / "second")
