"""A trial for other machines is never one that this machine lacks."""

from harness import wait_until
from operating import publish, run_on


def test_not_even_one_that_brought_a_withdrawal_and_has_been_replaced(fleet):
    office, laptop = fleet.machine("office").start(), fleet.machine("laptop")

    def await_trial(number):
        wait_until(lambda: any(e["event"] == "skipped" and e["version"] == number for e in laptop.status()), "a trial")

    publish(office, 1)
    publish(office, 1, name="orders")
    laptop.start(peers=[office]).wait_for("complete", name="orders")
    laptop.wait_for("complete", name="maps")
    laptop.stop()
    run_on(office, "withdraw", "orders", "--key", fleet.key)
    laptop.start("--only", "maps", peers=[office]).wait_for("withdrawn")
    publish(office, 2, "--to", "other", name="orders")
    await_trial(3)
    laptop.stop()
    publish(office, 3, "--to", "other", name="orders")
    laptop.start(peers=[office]).wait_for("complete", name="maps")
    await_trial(4)
    laptop.verify()
