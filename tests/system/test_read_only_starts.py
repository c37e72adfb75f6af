"""A peer that starts with an output folder that it may not write still serves what it has."""

from harness import WITHOUT_OVERRIDE, expect, known_bug, wait_until
from operating import publish


def installed(fleet):
    office = fleet.machine()
    publish(office, 1)
    laptop = fleet.machine().start(peers=[office.start()])
    laptop.wait_for("complete")
    laptop.stop()
    return office, laptop


def serves(fleet, laptop):
    laptop.out.chmod(0o555)
    laptop.launch([*WITHOUT_OVERRIDE, *laptop.command()])
    neighbour = fleet.machine().start(peers=[laptop.wait_for("listening")["address"]])
    wait_until(lambda: neighbour.events("complete") or "is stuck" in laptop.log(), "a copy or a refusal")
    return bool(neighbour.events("complete"))


def test_after_a_clean_stop(fleet):
    office, laptop = installed(fleet)
    office.stop()
    assert serves(fleet, laptop)


@known_bug("a bundle whose switch was cut short is not served while the output folder is read-only")
def test_after_a_kill_in_a_switch(fleet, barrier):
    office, laptop = installed(fleet)
    publish(office, 2)
    with barrier.after("exchange", laptop.out / "maps") as switch:
        laptop.start(peers=[office], env=barrier.env())
        switch.wait()
        laptop.kill()
    office.stop()
    expect(serves(fleet, laptop), "the bundle is stuck")
