"""Takes a fleet from one steady state to the next, and asks `kestrel fleet` about each."""

import signal
from pathlib import Path
from random import Random

from . import trees
from .desk import Desk
from .fleet import Fleet


def run(folder: Path, seed: int) -> None:
    fleet, random = Fleet(folder, scenario="roll-call", seed=seed), Random(seed)
    link = ["--link-loss", "30", "--link-rtt", random.choice(["50", "300"])]
    office = fleet.add("office", [*link, "--name", "office"])
    spared, off, wiped, slow = (
        fleet.add(name, [*link, "--name", name, "--peer", office.ip]) for name in ("spared", "off", "wiped", "slow")
    )
    desk, quick = Desk(fleet, [office, spared]), slow.options

    def restart_slow(rate: str) -> None:
        fleet.stop(slow, signal.SIGTERM)
        slow.options = [*quick, "--link-down", rate]
        fleet.start(slow)

    (folder / "maps.1").write_bytes(random.randbytes(4_000_000))
    version = fleet.publish(office, "maps", folder / "maps.1")
    for machine in fleet.machines[:-1]:
        fleet.start(machine)
    fleet.wait_until(lambda: fleet.all_hold(version, fleet.machines[:-1]))
    desk.look()  # one has never been switched on
    restart_slow("150kbit")
    fleet.wait_until(lambda: fleet.saved_share(slow) > 0)
    desk.look()  # it is on its way
    fleet.stop(slow, signal.SIGKILL)
    fleet.stop(off, random.choice([signal.SIGKILL, signal.SIGTERM]))
    fleet.wait(30)
    desk.look()  # it has died, and so has one that had finished
    restart_slow("50mbit")
    fleet.wait_until(lambda: fleet.all_hold(version, [slow]))
    desk.wait_for_go()

    fleet.stop(office, signal.SIGKILL)
    trees.make_next(folder / "maps.1", folder / "maps.2", random)
    version = fleet.publish(office, "maps", folder / "maps.2")
    desk.look(state=office.state)  # only the publisher's disk knows of the next version
    fleet.start(office)
    fleet.wait_until(lambda: fleet.all_hold(version, [office, spared, wiped, slow]))
    fleet.wait(1)
    desk.look()  # the one that is off has only the last version
    fleet.start(off)
    restart_slow("150kbit")
    fleet.wait_until(lambda: fleet.all_hold(version))
    desk.wait_for_go()

    trees.remove(trees.shown(slow.out / "maps"))
    trees.remove(slow.out / "maps")
    fleet.note("damage", slow, place="installed", how="delete", top=str(slow.out / "maps"), entry=".")
    fleet.wait_until(lambda: not slow.complete)
    desk.look()  # one has lost its copy
    fleet.stop(wiped, signal.SIGTERM)
    trees.remove(wiped.state)
    fleet.note("reset", wiped, place="state", how="wiped")
    fleet.start(wiped)
    fleet.wait_until(lambda: fleet.all_hold(version, [wiped]))
    fleet.wait(1)
    desk.look()  # and another has lost its state folder, and with it its key
    restart_slow("50mbit")
    fleet.settle(lambda: fleet.all_hold(version))
    fleet.note("end", None)
