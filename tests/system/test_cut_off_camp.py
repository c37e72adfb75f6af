"""--exit-when-complete beside a relay that cannot know whether headquarters has published again."""

import signal

import pytest
from harness import write_random
from test_fleet import join, own_cache  # noqa: F401
from test_go import dead_contact, office  # noqa: F401

# ruff: noqa: F811


@pytest.mark.parametrize("relay_is_named", [False, True])
def test_a_camp_whose_link_has_just_broken_confirms_nothing(fleet, office, tmp_path, relay_is_named):
    relay = join(fleet, office, "relay")
    relay.wait_for("complete")
    relay.stop()
    relay.start(peers=[office, *[relay.address] * relay_is_named], listen=relay.address)
    contacts = [relay, *[office] * relay_is_named]
    laptop = fleet.machine()
    assert laptop.start("--exit-when-complete", peers=contacts).wait_for_exit() == 0

    office.process.send_signal(signal.SIGSTOP)
    try:
        office.publish(write_random(tmp_path / "v2", 1000, seed=2))
        assert laptop.start("--exit-when-complete", peers=contacts).wait_for_exit() == 1
    finally:
        office.process.send_signal(signal.SIGCONT)
    assert "may have newer" in laptop.log()

    office.wait_for("complete", version=2)
    assert laptop.start("--exit-when-complete", peers=contacts).wait_for_exit() == 0
    assert laptop.events("complete")[-1]["version"] == 2


def test_the_publisher_confirms_although_a_first_contact_is_off(fleet, office, dead_contact):
    relay = join(fleet, office, "relay")
    assert fleet.machine().start("--exit-when-complete", peers=[relay, dead_contact]).wait_for_exit() == 0
