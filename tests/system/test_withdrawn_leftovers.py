"""A withdrawn file that had to stay for its program goes once that has closed it."""

from harness import wait_until, write_random
from test_hidden_writers import WORK, holders
from test_versions import withdraw


def test_files_that_take_the_name_and_prevent_a_go_do_not_keep_it_there(fleet, tmp_path):
    source = fleet.source(write_random(tmp_path / "v1/records", 1000).parent)
    source.publish(write_random(tmp_path / "v2/records", 1000, 2).parent)
    source.wait_for("complete", version=2)
    laptop = fleet.machine().start(peers=[source])
    laptop.wait_for("complete", version=2)
    with (laptop.out / "maps/records").open("r+b") as file:
        withdraw(source)
        laptop.wait_for("withdrawn")
        write_random(laptop.out / "maps/app.log", 100)
        laptop.wait_for_log("may be a withdrawn version")
        file.write(WORK)
    wait_until(lambda: holders(laptop.out / "_aside") and not holders(laptop.out / ".kestrel"))


def test_it_is_not_taken_for_work_once_the_version_that_evicted_it_has_been_dropped(fleet, tmp_path):
    source = fleet.source(write_random(tmp_path / "v1/records", 1000).parent)
    laptop = fleet.machine().start(peers=[source])
    laptop.wait_for("complete")
    source.publish(write_random(tmp_path / "v2/records", 1000, 2).parent)
    laptop.wait_for("complete", version=2)
    laptop.stop()
    withdraw(source)
    source.publish(write_random(tmp_path / "v4/large", 20_000_000, 4).parent)
    source.wait_for("complete", version=4)
    with (laptop.out / "maps/records").open("r+b"):
        laptop.start("--down", "500kbit", peers=[source]).wait_for("progress", version=4)
        wait_until(lambda: not (laptop.out / "maps").exists(), "the withdrawn version to leave its name")
        withdraw(source)
        laptop.wait_for("withdrawn", version=5)
    wait_until(lambda: not list(laptop.out.glob(".kestrel/maps@*")), "the withdrawn file to go")
    assert not list(laptop.out.glob("_aside/*/records"))
