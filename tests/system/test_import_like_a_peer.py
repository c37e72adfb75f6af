"""`import` builds on what the machine has, and shares out its room, as its peer would."""

import shutil

import pytest
from databases import make_database, program
from harness import kestrel, snapshot, write_random
from mounted import mounted, run
from operating import run_on


@pytest.fixture
def office(fleet):
    return fleet.machine("office")


@pytest.fixture
def laptop(fleet):
    return fleet.machine("laptop")


def export(office, stick, *options):
    run_on(office, "export", office.folder / stick, *options)
    return office.folder / stick


def take(laptop, stick, *options, code=0):
    return kestrel("import", stick, *laptop.places, *options, code=code)


def export_edit(office, version, *options):
    """Each version differs from the last in a few bytes."""
    tiles = write_random(office.folder / "maps/tiles", 600_000)
    with tiles.open("r+b") as file:
        file.write(bytes([version]) * 10)
    office.publish(tiles.parent)
    return export(office, f"stick{version}", *options)


def has_newest(laptop, office):
    return snapshot(laptop.out / "maps") == snapshot(office.folder / "maps")


def test_an_update_builds_on_a_version_that_only_the_drive_knows(office, laptop):
    take(laptop, export_edit(office, 1))
    shutil.rmtree(laptop.state)
    take(laptop, export_edit(office, 2, "--update"))
    assert has_newest(laptop, office)


def test_an_update_builds_on_another_machines_drive_with_the_same_version(fleet, office, laptop):
    stick, other = export_edit(office, 1), fleet.machine("other")
    for machine in (laptop, other):
        take(machine, stick)
    shutil.rmtree(laptop.out)
    other.out.rename(laptop.out)
    take(laptop, export_edit(office, 2, "--update"))
    assert has_newest(laptop, office)


def test_an_update_builds_on_a_drive_that_has_gone_back_to_its_base(office, laptop, tmp_path):
    take(laptop, export_edit(office, 1))
    run("cp", "-a", laptop.out, tmp_path / "backup")
    take(laptop, update := export_edit(office, 2, "--update"))
    shutil.rmtree(laptop.out)
    (tmp_path / "backup").rename(laptop.out)
    take(laptop, update)
    assert has_newest(laptop, office)


def test_an_update_builds_on_a_seed(office, laptop, tmp_path):
    export_edit(office, 1)
    seed = shutil.copytree(office.folder / "maps", tmp_path / "seed")
    laptop.start("--seed-from", seed, peers=[office.start()]).wait_for("complete")
    laptop.stop()
    take(laptop, export_edit(office, 2, "--update"))
    assert has_newest(laptop, office)


def test_an_open_database_holds_it_up_unless_the_peer_is_set_not_to_wait(office, laptop):
    office.publish(make_database(office.folder / "maps/notes", 1).parent)
    take(laptop, export(office, "stick1"))
    office.publish(make_database(office.folder / "maps/notes", 2).parent)
    stick, settings = export(office, "stick2"), laptop.folder / "kestrel.toml"
    settings.write_text("no-database-wait = true\n")
    with program(laptop.out / "maps/notes"):
        take(laptop, stick, code=1)
        kestrel("import", stick, "--config", settings, *laptop.places[2:])


@pytest.fixture
def megabytes(laptop):
    """Sets the size of the laptop's drive."""
    with mounted("tmpfs", laptop.out):
        yield lambda size: run("mount", "-o", f"remount,size={size}m", laptop.out)


def test_a_full_disk_is_not_taken_for_a_stick_of_no_use(office, laptop, megabytes):
    office.publish(write_random(office.folder / "maps", 3_000_000))
    megabytes(2)
    take(laptop, export(office, "stick"), code=1)


def test_the_urgent_bundle_gets_the_room(office, laptop, megabytes):
    office.publish(write_random(office.folder / "atlas", 10_000_000), "atlas")
    office.publish(write_random(office.folder / "orders", 10_000_000, seed=2), "orders", "--priority", 5)
    megabytes(18)
    take(laptop, export(office, "stick"), code=1)
    assert [path.name for path in laptop.out.glob("[a-z]*")] == ["orders"]


def test_another_bundles_previous_version_makes_room(office, laptop, megabytes):
    for version in (1, 2):
        office.publish(write_random(office.folder / "atlas", 10_000_000, version), "atlas")
        take(laptop, export(office, f"stick{version}"))
    assert len(list(laptop.out.glob("_versions/atlas/*/atlas"))) == 2
    office.publish(write_random(office.folder / "orders", 60_000_000, seed=3), "orders")
    megabytes(74)
    take(laptop, export(office, "stick", "--name", "orders"))
    laptop.verify()


def test_a_relay_installs_nothing_even_before_its_peer_has_run(office, laptop):
    (settings := laptop.folder / "kestrel.toml").write_text("relay-only = true\n")
    kestrel("import", export_edit(office, 1), "--config", settings, *laptop.places[2:], code=2)
    assert not (laptop.out / "maps").exists()
