"""A publisher's peer does not vouch for its versions while it has yet to take one that was signed there."""

from harness import wait_until, write_tree
from operating import run_on
from test_hung_share import share, with_share  # noqa: F401
from watching import ask_json, own_cache  # noqa: F401

# ruff: noqa: F811


def test_a_withdrawal_that_a_hung_share_holds_up_leaves_no_go(fleet, share):
    office = fleet.machine("office")
    office.publish(write_tree(share / "maps"))
    laptop = fleet.machine("laptop").start(peers=[office.start(env=with_share(share))])
    assert ask_json(fleet, office, "--expect", 2, "--wait")["in_touch"]
    share.with_suffix(".away").touch()
    wait_until(share.with_suffix(".waiting").exists)
    run_on(office, "withdraw", "maps")
    wait_until(lambda: not ask_json(fleet, laptop, code=1)["in_touch"])
    share.with_suffix(".away").unlink()
    laptop.wait_for("withdrawn")
