"""An update travels as a patch, by the network or on a stick."""

import random

import pytest
from harness import kestrel, snapshot, write_random

SIZE = 4_000_000
SYMBOL_BYTES = 1376


def sprinkle(path, seed):
    """Changes nearly every chunk."""
    draw, content = random.Random(seed), bytearray(path.read_bytes())
    for at in range(draw.randrange(1500), len(content) - 4, 1500):
        content[at : at + 4] = draw.randbytes(4)
    path.write_bytes(content)


def useful_bytes(peer):
    return peer.events("progress")[-1]["packets_innovative"] * SYMBOL_BYTES


@pytest.fixture
def site(fleet, tmp_path):
    """An office that serves version 2, and two laptops that are off and have version 1."""
    tree = write_random(tmp_path / "tree/north.bin", SIZE).parent
    write_random(tree / "south.bin", SIZE // 4, seed=2)
    office, laptops = fleet.source(tree), [fleet.machine(), fleet.machine()]
    for laptop in laptops:
        laptop.start(peers=[office]).wait_for("complete")
        laptop.stop()
    office.stop()
    sprinkle(tree / "north.bin", 1)
    office.publish(tree)
    office.start().wait_for("complete", version=2)
    return tree, office, *laptops


def test_scattered_edits_cost_a_small_part_of_the_file_also_from_a_holder_that_has_restarted(site):
    tree, office, first, second = site
    old_tree = (first.out / "maps").resolve()
    before = snapshot(old_tree)
    first.start(peers=[office]).wait_for("complete", version=2)
    assert 0 < useful_bytes(first) < SIZE / 50
    assert snapshot(old_tree) == before
    for machine in (office, first):
        machine.stop()
    first.start().wait_for("complete", version=2)
    second.start(peers=[first]).wait_for("complete", version=2)
    assert 0 < useful_bytes(second) < SIZE / 50
    assert snapshot(first.out / "maps") == snapshot(second.out / "maps") == snapshot(tree)


def test_what_a_damaged_copy_cannot_make_is_fetched(site):
    tree, office, laptop, _ = site
    installed = laptop.out / "maps/north.bin"
    installed.chmod(0o644)
    with installed.open("r+b") as file:
        file.write(b"damage" * 1000)
    laptop.start(peers=[office]).wait_for("complete", version=2)
    assert snapshot(laptop.out / "maps") == snapshot(tree)


def test_a_withdrawal_takes_the_patches_away(fleet, site):
    _, office, laptop, _ = site
    laptop.start(peers=[office]).wait_for("complete", version=2)
    assert list(laptop.state.glob("patches/maps/*/data"))
    kestrel("withdraw", "maps", "--key", fleet.key, *office.places[:6])
    for machine in (office, laptop):
        machine.wait_for("withdrawn")
        assert not (machine.state / "patches/maps").exists()


def test_an_update_alone_goes_on_a_stick_and_names_the_version_that_it_needs(fleet, site, tmp_path):
    tree, office, laptop, _ = site
    assert "only an update" in kestrel("export", tmp_path / "stick", "--update", *office.places[:6]).stdout
    assert sum(path.stat().st_size for path in tmp_path.glob("stick/**/*") if path.is_file()) < SIZE / 50
    assert "from version 1 of maps" in kestrel("import", tmp_path / "stick", *fleet.machine().places, code=2).stderr
    kestrel("import", tmp_path / "stick", *laptop.places)
    assert snapshot(laptop.out / "maps") == snapshot(tree)
