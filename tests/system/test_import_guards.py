"""`import` spares and names what the peer would."""

import pytest
from harness import kestrel, snapshot, write_tree
from work import withdraw


def export(office, stick):
    kestrel("export", stick, *office.places[:-2])
    return stick


def release(office, folder, seed):
    """Publishes other files, and returns a stick with them."""
    office.publish(write_tree(folder / f"files{seed}", seed=seed))
    return export(office, folder / f"stick{seed}")


@pytest.mark.parametrize("given_by", ["settings", "command line"])
def test_a_seed_is_not_replaced(fleet, tmp_path, given_by):
    office, laptop = fleet.source(write_tree(tmp_path / "v1")), fleet.machine()
    seed = write_tree(laptop.out / "maps")
    before, settings = snapshot(seed), tmp_path / "kestrel.toml"
    settings.write_text(f'seed-from = "{seed}"\n' if given_by == "settings" else "")
    if given_by == "command line":
        laptop.start("--seed-from", seed, peers=[office]).wait_for("complete")
        laptop.stop()
    office.stop()
    refused = kestrel("import", release(office, tmp_path, 2), "--config", settings, *laptop.places[2:], code=2)
    assert "never changed" in refused.stderr
    assert snapshot(seed) == before


def test_work_that_is_kept_is_named(fleet, tmp_path):
    office, laptop = fleet.machine(), fleet.machine()
    kestrel("import", release(office, tmp_path, 1), *laptop.places)
    (laptop.out / "maps/bridge.txt").write_text("it is down")
    assert "bridge.txt" in kestrel("import", release(office, tmp_path, 2), *laptop.places).stderr


def test_a_damaged_export_still_bars_the_version_that_it_withdraws(fleet, tmp_path):
    office, laptop = fleet.machine(), fleet.machine()
    stick = release(office, tmp_path, 1)
    withdraw(office)
    (release(office, tmp_path, 3) / "maps-v3.kestrel").rename(stick / "maps-v3.kestrel")
    index = stick / "maps-v3.kestrel/index"
    index.write_bytes(bytes(index.stat().st_size))
    kestrel("import", stick, *laptop.places, code=1)
    assert not (laptop.out / "maps").exists()


def test_an_old_stick_does_not_replace_a_newer_version_whose_record_is_damaged(fleet, tmp_path):
    office, laptop = fleet.machine(), fleet.machine()
    old, new = release(office, tmp_path, 1), release(office, tmp_path, 2)
    kestrel("import", new, *laptop.places)
    (ledger,) = laptop.state.glob("versions/*/ledger")
    ledger.write_bytes(bytes(ledger.stat().st_size))
    assert "already knows version 2" in kestrel("import", old, *laptop.places, code=2).stderr
    assert snapshot(laptop.out / "maps") == snapshot(tmp_path / "files2")
    kestrel("import", new, *laptop.places)


def test_an_export_that_is_a_link_counts(fleet, tmp_path):
    office, laptop = fleet.machine(), fleet.machine()
    stick = release(office, tmp_path, 1)
    withdraw(office)
    (stick / "maps-v2.kestrel").symlink_to(export(office, tmp_path / "other") / "maps-v2.kestrel")
    assert "is withdrawn" in kestrel("import", stick, *laptop.places).stdout
    assert not (laptop.out / "maps").exists()


def test_the_folder_above_an_export_may_be_named_like_one(fleet, tmp_path):
    office, laptop = fleet.machine(), fleet.machine()
    stick = release(office, tmp_path, 1).rename(tmp_path / "maps.kestrel")
    kestrel("import", stick, *laptop.places)
    assert snapshot(laptop.out / "maps") == snapshot(tmp_path / "files1")
