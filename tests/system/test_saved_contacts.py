"""A peer needs no first contact at its next start, however it was stopped."""

from harness import wait_until, write_tree


def saved(machine):
    path = machine.state / "contacts"
    return path.read_text() if path.exists() else ""


def test_a_clean_stop_keeps_the_live_peers(fleet, tmp_path):
    source = fleet.source(write_tree(tmp_path / "in"))
    other = fleet.machine().start(peers=[source])
    laptop = fleet.machine().start(peers=[source, other])
    laptop.wait_for("complete")
    wait_until(lambda: other.address in saved(laptop) and source.address in saved(laptop), "the contacts to be saved")
    laptop.stop()
    other.kill()
    laptop.start().wait_for_log("connected to the fleet")
    laptop.stop()
    assert source.address in saved(laptop)
    source.publish(write_tree(tmp_path / "next", seed=7))
    laptop.start().wait_for("complete", version=2)
