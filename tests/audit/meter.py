"""Capped machines and a metered site fetch two bundles on fast links, through pauses, cuts and restarts."""

import signal
from pathlib import Path
from random import Random

from .fleet import Fleet, Machine

LOSS, SIZE = 30, 6_000_000


def run(folder: Path, seed: int) -> None:
    fleet, random = Fleet(folder, scenario="meter", seed=seed), Random(seed)

    def add(name: str, rtt: int, site: str = "", **caps_kbit: int) -> Machine:
        options = ["--link-rate", "30mbit", "--link-loss", str(LOSS), "--link-rtt", str(rtt)]
        options += [word for way, kbit in caps_kbit.items() for word in (f"--{way}", f"{kbit}kbit")]
        options += ["--site", site, "--exempt-site"] if site else []
        options += [word for contact in fleet.machines[:1] for word in ("--peer", contact.ip)]
        machine = fleet.add(name, options)
        fleet.note("metered", machine, site=site, **{way: kbit * 125 for way, kbit in caps_kbit.items()})
        return machine

    rtt = random.choice([50, 300])
    office = add("office", rtt, up=random.choice([6000, 12000]))
    others = [
        add("free", rtt),
        add("down", rtt, down=random.choice([3000, 5000])),
        add("up", rtt, up=random.choice([300, 1000])),
        add("both", rtt, up=1000, down=4000),
    ]
    for i in range(4):
        add(f"camp{i}", 2, "camp", up=1000, down=4000)
    versions = []
    for name in ("maps", "meds"):
        (folder / name).write_bytes(random.randbytes(SIZE))
        versions.append(fleet.publish(office, name, folder / name))
    fleet.count_traffic()
    for machine in fleet.machines:
        fleet.start(machine)
    for _ in range(5):
        fleet.meter_until(lambda: False, random.uniform(2, 5))
        machine, fault = random.choice([office, *others]), random.choice(["pause", "cut", "restart"])
        if fault == "restart":
            fleet.stop(machine, signal.SIGKILL)
            fleet.start(machine)
        elif fault == "pause":
            fleet.pause(machine)
        else:
            fleet.cut(machine, ["deaf", "mute"])
        fleet.meter_until(lambda: False, random.uniform(0.5, 4))
        fleet.resume(machine)
        fleet.cut(machine, [])
    fleet.meter_until(lambda: all(map(fleet.all_hold, versions)))
    fleet.note("bill", None, site="camp", loss=LOSS)
    fleet.settle(lambda: all(map(fleet.all_hold, versions)))
    fleet.note("end", None)
