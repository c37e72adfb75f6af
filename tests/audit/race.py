"""Times one delivery from three sources without loss, and the same again at 30% loss."""

import signal
from pathlib import Path
from random import Random

from . import trees
from .fleet import Fleet, Machine

SOURCES, PEERS, MBIT = 3, 9, 8
PATHS = {"race": ["--link-rtt", "50"], "satellite": ["--link-rtt", "300", "--link-burst", "4"]}  # each machine's share


def run(folder: Path, seed: int, seconds: float, scenario: str) -> None:
    """The bundle takes `seconds` to cross one link."""
    fleet = Fleet(folder, scenario=scenario, seed=seed, seconds=seconds)
    bundle = folder / "bundle"
    bundle.write_bytes(Random(seed).randbytes(int(MBIT * 1e6 / 8 * seconds)))
    for loss in (0, 30):
        _deliver(fleet, bundle, loss, PATHS[scenario])
    fleet.note("end", None)


def _deliver(fleet: Fleet, bundle: Path, loss: int, path: list[str]) -> None:
    link = ["--link-rate", f"{MBIT}mbit", *path, "--link-loss", str(loss)]
    sources = [fleet.add(f"source{loss}-0", link)]
    fleet.publish(sources[0], "maps", bundle)
    seeded = [*link, "--peer", sources[0].ip, "--seed-from", str(bundle)]
    sources += [fleet.add(f"source{loss}-{i}", seeded) for i in range(1, SOURCES)]
    _complete(fleet, sources)
    contacts = [word for source in sources for word in ("--peer", source.ip)]
    peers = [fleet.add(f"peer{loss}-{i}", link + contacts) for i in range(PEERS)]
    fleet.note("heat", None, loss=loss, peers=[peer.name for peer in peers])
    _complete(fleet, peers)
    for machine in sources + peers:
        fleet.stop(machine, signal.SIGTERM)
        trees.remove(machine.folder)


def _complete(fleet: Fleet, machines: list[Machine]) -> None:
    for machine in machines:
        fleet.start(machine)
    fleet.wait_until(lambda: all(machine.complete for machine in machines))
