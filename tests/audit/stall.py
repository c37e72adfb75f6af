"""Machines and a whole site lose the fleet when they have half of a bundle. What does it cost them to carry on?"""

import operator
import signal
from pathlib import Path
from random import Random

from . import trees
from .fleet import Fleet, Machine
from .volume import Volume

LOSS = 30
CUTS = {"deaf": ["deaf"], "mute": ["mute"], "cut": ["deaf", "mute"], "crashed": ["deaf", "mute"]}


def run(folder: Path, seed: int, disks: str) -> None:
    """With an odd seed, the next version is published during the stall."""
    fleet, random = Fleet(folder, scenario="stall", seed=seed, disks=disks), Random(seed)
    link = ["--link-rate", "4mbit", "--link-loss", str(LOSS), "--link-burst", random.choice(["1", "4"])]
    far, near = [*link, "--link-rtt", random.choice(["50", "300"])], [*link, "--link-rtt", "2", "--site", "camp"]
    (folder / "maps.1").write_bytes(random.randbytes(10_000_000))
    office = fleet.add("office", far)
    version = fleet.publish(office, "maps", folder / "maps.1")
    fleet.add("spared", [*far, "--peer", office.ip])
    loners = [fleet.add(name, [*far, "--peer", office.ip]) for name in ["paused", *CUTS]]
    camp = [fleet.add(f"camp{i}", [*near, "--peer", office.ip]) for i in range(3)]
    loners[-1].volume = Volume(loners[-1].folder, disks) if disks else None
    for machine in fleet.machines:
        fleet.start(machine)
    late = fleet.add("late", [*near, "--peer", office.ip, "--peer", camp[-1].ip])

    began: dict[Machine, float] = {}

    def stall_those_half_way() -> bool:
        for machine in loners + camp:
            if machine not in began and fleet.saved_share(machine) >= 0.5:
                began.update(dict.fromkeys(camp if machine in camp else [machine], fleet.now()))
                _stall(fleet, machine)
        return len(began) == len(loners + camp)

    fleet.wait_until(stall_those_half_way)
    fleet.wait(5)
    _crash(fleet, loners[-1])
    fleet.start(late)
    changed = 0
    if seed % 2:
        trees.make_next(folder / "maps.1", folder / "maps.2", random)
        version = fleet.publish(office, "maps", folder / "maps.2")
        changed = sum(map(operator.ne, (folder / "maps.1").read_bytes(), (folder / "maps.2").read_bytes()))
    fleet.wait(random.choice([50, 100]))
    fleet.note("latecomer", late, members=[machine.name for machine in camp], since=began[camp[0]])
    fleet.count_traffic()
    for machine, since in began.items():
        fleet.note("stalled", machine, since=since, version=1, changed_bytes=changed, paused=machine.paused, loss=LOSS)
        fleet.resume(machine)
        fleet.cut(machine, [])
    fleet.cut_site("camp", off=False)
    fleet.meter_until(lambda: fleet.all_hold(version))
    fleet.settle(lambda: fleet.all_hold(version))
    fleet.note("end", None)


def _stall(fleet: Fleet, machine: Machine) -> None:
    if machine.site:
        fleet.cut_site(machine.site, off=True)
    elif machine.name in CUTS:
        fleet.cut(machine, CUTS[machine.name])
    else:
        fleet.pause(machine)


def _crash(fleet: Fleet, machine: Machine) -> None:
    if machine.volume:
        fleet.cut_power(machine, machine.volume)
    fleet.stop(machine, signal.SIGKILL)
    fleet.start(machine)
