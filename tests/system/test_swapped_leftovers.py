"""A drive that leaves with withdrawn files prevents the go until it is back, though no version on it is on record."""

import pytest
from harness import wait_until, write_random
from mounted import mounted, run
from operating import gives_a_go, publish
from test_former_folders import plugged_in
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
