"""`kestrel rollback` signs the previous content again."""

import shutil

import pytest
from harness import events_in, kestrel, snapshot, write_random

MB = 1_000_000
SYMBOL_BYTES = 1376


def sign(machine, command, *words):
    [event] = events_in(
        kestrel(command, "maps", *words, "--key", machine.fleet.key, *machine.places[:6], "--json").stdout
    )
    return event


def write_edition(top, edition):
    shutil.rmtree(top, ignore_errors=True)
    write_random(top / "same", MB)
    write_random(top / "maps/north", 2 * MB, seed=edition)
    write_random(top / f"only-in-{edition}", 5000, seed=10 + edition).chmod(0o755)
    return top


def after_a_bad_update(fleet, folder):
    first = snapshot(write_edition(folder, 1))
    source = fleet.source(folder)
    laptop = fleet.machine().start(peers=[source])
    laptop.wait_for("complete")
    source.publish(write_edition(folder, 2))
    laptop.wait_for("complete", version=2)
    return source, laptop, first


@pytest.mark.parametrize("with_patch", [False, True])
def test_going_back_needs_no_old_folder_and_moves_almost_nothing(fleet, tmp_path, with_patch):
    """A laptop may begin on the patch before it has found that it needs nothing."""
    source, laptop, first = after_a_bad_update(fleet, tmp_path / "maps")
    patches = source.state / "patches/maps"
    earlier = set(patches.glob("*/*"))
    if not with_patch:
        source.stop()
    event = sign(source, "rollback", *[1] * (not with_patch))
    if not with_patch:
        shutil.rmtree(patches)
        source.start(peers=[laptop])
    patch_packets = sum(file.stat().st_size // SYMBOL_BYTES + 2 for file in set(patches.glob("*/*")) - earlier)
    assert (event["version"], event["content_of"]) == (3, 1)
    assert event["content_hash"] == laptop.events("complete")[0]["content_hash"]
    assert (event["changed"], event["removed"]) == (["maps/north"], ["only-in-2"])
    laptop.wait_for("complete", version=3)
    assert snapshot(laptop.out / "maps") == first
    assert laptop.events("progress")[-1]["packets_innovative"] <= patch_packets < 0.05 * MB / SYMBOL_BYTES
    laptop.stop()

    newcomer = fleet.machine().start(peers=[source])
    newcomer.wait_for("complete", version=3)
    assert snapshot(newcomer.out / "maps") == first
    source.wait_for("complete", version=3)


def test_a_standby_goes_back_from_its_installed_trees_and_its_withdrawal_leaves_no_copy(fleet, tmp_path):
    source, standby, first = after_a_bad_update(fleet, tmp_path / "maps")
    assert sign(standby, "rollback")["content_of"] == 1
    for machine in (standby, source):
        machine.wait_for("complete", version=3)
        assert snapshot(machine.out / "maps") == first
    sign(standby, "withdraw")
    for machine in (standby, source):
        machine.wait_for("withdrawn")
        assert not list((machine.state / "publisher/maps.past").iterdir())
