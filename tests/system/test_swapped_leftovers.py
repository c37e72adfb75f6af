"""A drive that leaves with withdrawn files prevents the go until it is back, though no version on it is on record."""

import pytest
from cards import pass_a_restart
from harness import wait_until, write_random
from mounted import mounted, run
from operating import gives_a_go, publish
from test_former_folders import has_records, plugged_in, wait_for_absent_drive, wait_for_the_outcome
from work import withdraw


@pytest.mark.parametrize("again", [False, True])
@pytest.mark.parametrize("running", [False, True])
def test_another_drive_in_its_place_gives_no_go(fleet, tmp_path, again, running):
    office, laptop = fleet.machine("office").start(), fleet.machine("laptop")
    first, second = tmp_path / "first", tmp_path / "second"
    publish(office, 1)
    publish(office, 1, name="orders")
    withdraw(office)
    if again:
        publish(office, 3)

    def says(text):
        return any(text in (it.get(field) or "") for it in laptop.status() for field in ("obstacle", "problem"))

    with mounted("ext4", first), mounted("ext4", second):
        write_random(first / "_aside/maps-1/secret", 1000)
        with plugged_in(first, laptop.out):
            laptop.start(peers=[office])
            for name in ["orders", "maps"] if again else ["orders"]:
                laptop.wait_for("complete", name=name)
            laptop.wait_for_log("_aside")
            if not running:
                laptop.stop()
        with plugged_in(second, laptop.out):
            if not running:
                laptop.start(peers=[office])
            wait_until((second / "orders").exists, "a copy on the second drive")
            assert says("is not mounted")
            assert not gives_a_go(office, "--expect", "2")
            laptop.stop()
            laptop.verify(code=1)
        run("rm", "-rf", first / "_aside", first / "maps", first / "_versions/maps")
        with plugged_in(first, laptop.out):
            laptop.start(peers=[office])
            wait_until(lambda: gives_a_go(office, "--expect", "2"), "the go, though the clean drive is away")
            laptop.stop()


def test_an_unfinished_download_that_comes_back_is_not_kept(fleet, tmp_path, held):
    office, laptop = fleet.machine("office").start(), fleet.machine("laptop")
    first, second = tmp_path / "first", tmp_path / "second"
    publish(office, 1)
    withdraw(office)
    office.publish(write_random(tmp_path / "large", 9_000_000))
    office.wait_for("complete", version=3)
    with mounted("ext4", first), mounted("ext4", second):
        with plugged_in(first, laptop.out):
            laptop.start(peers=[held(office, 6_000_000)]).wait_for("progress", lambda it: it["decoded_bytes"] > 0)
            laptop.stop()
        with plugged_in(second, laptop.out):
            assert laptop.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
        with plugged_in(first, laptop.out):
            assert laptop.start("--exit-when-complete", peers=[office]).wait_for_exit() == 0
            assert not laptop.status()[0]["kept"]


def test_a_real_folder_of_an_early_release_is_cleared_when_its_swapped_drive_is_back(fleet, tmp_path):
    source, laptop = fleet.source(write_random(tmp_path / "v1/records", 1000).parent), fleet.machine()
    first, second = tmp_path / "first", tmp_path / "second"
    with mounted("exfat", first), mounted("exfat", second):
        with plugged_in(first, laptop.out):
            laptop.start(peers=[source]).wait_for("complete")
            laptop.stop()
        next(first.glob("_versions/maps/*/maps")).rename(first / "maps")
        run("rm", "-r", first / "_versions", first / "_link.maps@", *first.glob(".kestrel/_home.*"))
        withdraw(source)
        with plugged_in(second, laptop.out):
            wait_for_absent_drive(laptop.start(peers=[source]))
            laptop.stop()
        with plugged_in(first, laptop.out):
            pass_a_restart(laptop.start(peers=[source]))
            wait_for_the_outcome(laptop)
        assert laptop.events("withdrawn") and not has_records(first)
