"""Which versions of the old key stay valid after `key replace`."""

from harness import wait_until
from operating import event_of, publish, run_on


def test_the_publishers_own_previous_version_can_still_be_gone_back_to(fleet, tmp_path):
    office, key = fleet.machine("office").start(), tmp_path / "new.key"
    for edition in (1, 2):
        publish(office, edition)
    wait_until(lambda: not list(office.state.glob("versions/*/maps@1")))
    run_on(office, "key", "replace", key)
    assert event_of(office, "rollback", "maps", "--key", key)["content_of"] == 1
