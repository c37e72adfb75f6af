"""On a stick that has no room for another whole copy, `export` builds only on what every member can use."""

from harness import snapshot, write_random
from operating import enrol, id_of, run_on
from small_disk import SmallDisk


def edition(folder, number):
    write_random(folder / "tiles", 2_000_000)
    return write_random(folder / "orders", 100, number).parent


def test_an_update_for_all_does_not_build_on_a_trial(fleet, tmp_path):
    office, far, maps, stick = fleet.machine("office"), fleet.machine("far"), tmp_path / "maps", tmp_path / "stick"
    with SmallDisk(stick, "5500k") as disk:
        for number, options in enumerate([(), ("--to", "canary"), ()]):
            office.publish(edition(maps, number), "maps", *options)
            run_on(office, "export", stick, under=disk.enter)
        run_on(far, "import", stick, "--out", far.out, under=disk.enter)
    assert snapshot(far.out / "maps") == snapshot(maps)


def test_the_earlier_export_is_sealed_again_for_a_machine_that_has_been_admitted_since(fleet, tmp_path):
    office, far, maps, stick = fleet.machine("office"), enrol(fleet, "far"), tmp_path / "maps", tmp_path / "stick"
    far.start().stop()
    run_on(office.start(), "revoke", "ab" * 32)
    with SmallDisk(stick, "3500k") as disk:
        office.publish(edition(maps, 1))
        run_on(office, "export", stick, under=disk.enter)
        office.publish(edition(maps, 2))
        run_on(office, "admit", id_of(far))
        run_on(office, "export", stick, under=disk.enter)
        run_on(far, "import", stick, "--out", far.out, under=disk.enter)
    assert snapshot(far.out / "maps") == snapshot(maps)


def test_an_update_does_not_build_on_a_withdrawn_version(fleet, tmp_path):
    office, maps, stick = fleet.machine("office"), tmp_path / "maps", tmp_path / "stick"
    with SmallDisk(stick, "3500k") as disk:
        office.publish(edition(maps, 1))
        run_on(office, "export", stick, under=disk.enter)
        run_on(office, "withdraw", "maps")
        office.publish(edition(maps, 2))
        assert "larger disk" in run_on(office, "export", stick, under=disk.enter, code=1).stderr
