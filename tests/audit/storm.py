"""A fleet fetches changing bundles through a seeded storm of faults. Then the faults stop, and all must finish."""

import heapq
import itertools
import signal
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from random import Random

from . import damage, history, trees
from .fleet import Fleet, Machine
from .history import Record
from .volume import Volume


class Storm:
    """The seed fixes the fleet, the files and the schedule. What a fault hits also depends on the peers' pace."""

    SCENARIO = "storm"

    def __init__(self, folder: Path, seed: int, seconds: float, disks: str, scale: int) -> None:
        self._fleet = Fleet(folder, scenario=self.SCENARIO, seed=seed, seconds=seconds, disks=disks, scale=scale)
        self._random, self._seed, self._seconds, self._disks = Random(seed), seed, seconds, disks
        self._agenda: list[tuple[float, int, Callable[[], None]]] = []
        self._order = itertools.count()
        self._versions: dict[str, list[Record]] = {name: [] for name in ["maps", "meds", "forms"][: 1 + seed % 3]}
        self._originals: dict[Path, Path] = {}  # an untouched copy of each published or seed path
        self._seeds: dict[Machine, Path] = {}
        self._spoiled: set[Path] = set()
        self._mbit = scale * self._random.choice([2, 4, 8])
        # Both publishers keep their state, so that every version has a holder once the faults stop.
        self._publishers = [self._add_machine(name) for name in ("office", "spare")]
        self._peers = [self._add_machine(f"peer{i}") for i in range(self._random.randint(3, 6))]

    def run(self) -> None:
        fleet, random = self._fleet, self._random
        self._prepare()
        began = fleet.now()
        for _ in range(random.randint(1, 2 + len(self._versions))):
            self._at(began + random.uniform(0, self._seconds), partial(self._publish_next, Random(random.random())))
        for _ in range(int(self._seconds * random.uniform(0.5, 2))):
            fault = partial(random.choice(self._faults()), random.choice(fleet.machines), Random(random.random()))
            self._at(began + random.uniform(0, self._seconds), fault)
        while self._agenda:
            due, _, action = heapq.heappop(self._agenda)
            fleet.wait(due - fleet.now())
            fleet.listen()
            action()
        self._wind_down()
        self._finish()

    def _wind_down(self) -> None:
        if self._settle():
            self._spoil_everyone()
            self._settle()

    def _faults(self) -> Sequence[Callable[[Machine, Random], None]]:
        of_processes = [self._restart, self._restart, self._restart, self._pause, self._cut, self._look]
        of_disks = [self._harm_staged, self._harm_staged, self._harm_installed, self._harm_source, self._harm_stopped]
        if self._disks:
            of_processes += [self._cut_power] * 5
            of_disks += [self._fill_disk]
        # Without damage there is no excuse for any loss, so one seed in four has none.
        if self._seed % 4 == 0:
            return of_processes
        return [*of_processes, *of_disks, self._harm_state, self._back_up, self._lose_disk]

    def _at(self, time: float, action: Callable[[], None]) -> None:
        heapq.heappush(self._agenda, (time, next(self._order), action))

    def _soon(self, random: Random, action: Callable[[], None]) -> None:
        self._at(self._fleet.now() + random.choice([0.05, 0.5, 2, 6]) * random.uniform(0.5, 1.5), action)

    def _add_machine(self, name: str) -> Machine:
        random = self._random
        link = {"rate": f"{self._mbit * random.choice([1, 1, 2])}mbit", "loss": random.randint(20, 35)}
        link |= {"burst": random.choice([1, 1, 4]), "rtt": random.choice([10, 50, 50, 300])}
        options = [word for key, value in link.items() for word in (f"--link-{key}", str(value))]
        options += random.choice([[], [], ["--site", "north"], ["--site", "south"]])
        options += [word for contact in self._fleet.machines[:2] for word in ("--peer", contact.ip)]
        machine = self._fleet.add(name, options)
        machine.volume = Volume(machine.folder, self._disks) if self._disks else None
        return machine

    def _prepare(self) -> None:
        for name in self._versions:
            path = self._fleet.folder / f"{name}.0"
            size = int(self._mbit * 1e6 / 8 * self._seconds * self._random.uniform(0.2, 0.5) / len(self._versions))
            trees.make_first(path, size, self._random)
            self._publish(self._publishers[0], name, path)
        if self._random.random() < 0.5:
            seed = self._seeds[self._peers[0]] = self._fleet.folder / "seed"
            self._originals[seed] = self._originals[self._fleet.folder / "maps.0"]
            trees.copy(self._originals[seed], seed)
            self._peers[0].options += ["--seed-from", str(seed)]
            self._note_source(seed, by_recorder=True)
        for machine in self._fleet.machines:
            self._fleet.start(machine)

    def _publish(self, machine: Machine, name: str, path: Path, *options: str) -> None:
        self._make_room(machine)
        trees.grow_to_new_size(path, {version["total_bytes"] for version in self._versions[name]})
        self._originals[path] = path.with_name(path.name + ".original")
        trees.copy(path, self._originals[path])
        self._note_source(path, by_recorder=True)
        self._versions[name].append(self._fleet.publish(machine, name, path, *options))

    def _publish_next(self, random: Random) -> None:
        """A publisher that is behind signs a number that is taken, or one that the fleet has passed."""
        name = random.choice(list(self._versions))
        path = self._fleet.folder / f"{name}.{len(self._versions[name])}"
        trees.make_next(self._originals[Path(self._versions[name][-1]["path"])], path, random)
        choices: list[list[str]] = [[], [], ["--no-compress"]]
        # The next version may have renamed and rewritten the largest file at once.
        self._publish(self._publishers[0], name, path, "--allow-shrink", *random.choice(choices))
        if random.random() < 0.25:
            rival = path.with_name(path.name + ".rival")
            trees.make_next(self._originals[path], rival, random)
            self._publish(self._publishers[1], name, rival, "--allow-shrink")

    def _start(self, machine: Machine) -> None:
        if machine.process is None:
            self._fleet.start(machine)

    def _restart(self, machine: Machine, random: Random) -> None:
        self._fleet.stop(machine, random.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]))
        self._look(machine, random)
        if machine in self._peers and random.random() < 0.2:
            self._fleet.cut(machine, [])
            machine.ip = self._fleet.new_ip()
        self._soon(random, partial(self._start, machine))

    def _cut_power(self, machine: Machine, random: Random) -> None:
        if machine.volume:
            self._fleet.cut_power(machine, machine.volume)
            self._fleet.verify(machine)
            self._restart(machine, random)

    def _fill_disk(self, machine: Machine, random: Random) -> None:
        if machine.volume:
            self._fleet.note("damage", machine, place="disk", how="fill", top=str(machine.folder), entry="ballast")
            machine.volume.fill()
            self._soon(random, partial(self._make_room, machine))

    def _make_room(self, machine: Machine) -> None:
        """Also for the recorder's own writes."""
        if machine.volume:
            machine.volume.make_room()
            self._fleet.note("room", machine)

    def _pause(self, machine: Machine, random: Random) -> None:
        self._fleet.pause(machine)
        self._soon(random, partial(self._fleet.resume, machine))

    def _cut(self, machine: Machine, random: Random) -> None:
        self._fleet.cut(machine, random.choice([["deaf", "mute"], ["deaf", "mute"], ["deaf"], ["mute"]]))
        self._soon(random, partial(self._fleet.cut, machine, []))

    def _look(self, machine: Machine, _: Random) -> None:
        if not machine.paused:  # or it may hold a lease
            for name in self._versions:
                self._fleet.note("look", machine, name=name, snapshot=trees.snapshot(machine.out / name))

    def _harm(self, machine: Machine, place: str, top: Path, harms: list[damage.Harm], random: Random) -> bool:
        """Returns whether it found a file to harm."""
        self._make_room(machine)
        harm, found = random.choice(harms), trees.files(top)
        try:
            path = random.choices(found, [1000 + file.stat().st_size for file in found])[0]
            if harm is damage.add:
                path = top / f"mine {random.getrandbits(32)}"
            harm(path, random)
        except (OSError, ValueError, IndexError):  # none, gone, empty or leased
            return False
        left = trees.describe(trees.shown(path)) if place == "installed" and not machine.paused else None
        self._fleet.note(
            "damage", machine, place=place, how=harm.__name__, top=str(top), entry=str(path.relative_to(top)), left=left
        )
        if machine.volume:
            machine.volume.sync()  # or a power cut could undo it
        return True

    def _harm_staged(self, machine: Machine, random: Random) -> None:
        if staged := sorted(machine.out.glob(".kestrel/*@*")):
            self._harm(machine, "staged", random.choice(staged), [*damage.OF_FILES, damage.add], random)

    def _harm_installed(self, machine: Machine, random: Random) -> None:
        top = machine.out / random.choice(list(self._versions))
        self._harm(machine, "installed", top, [*damage.OF_FILES, damage.add], random)

    def _harm_state(self, machine: Machine, random: Random) -> None:
        for _ in range(random.randint(1, 3)):
            self._harm(machine, "state", machine.state, [damage.rot], random)

    def _harm_source(self, machine: Machine, random: Random) -> None:
        published = [
            Path(v["path"]) for all_of in self._versions.values() for v in all_of if v["machine"] == machine.name
        ]
        if paths := [self._seeds[machine]] if machine in self._seeds else published[-len(self._versions) :]:
            path = random.choice(paths)
            self._spoil(machine, path, damage.OF_FILES, random)
            self._soon(random, partial(self._mend, machine, path))

    def _harm_stopped(self, machine: Machine, random: Random) -> None:
        self._restart(machine, random)
        random.choice([self._harm_staged, self._harm_installed, self._harm_source, self._harm_state])(machine, random)
        self._fleet.verify(machine)

    def _spoil(self, machine: Machine, path: Path, harms: list[damage.Harm], random: Random) -> bool:
        self._note_source(path, by_recorder=False)
        done = self._harm(machine, "source", path, harms, random)
        self._spoiled.add(path)
        self._note_source(path, by_recorder=True)
        return done

    def _mend(self, machine: Machine, top: Path) -> None:
        if top not in self._spoiled:
            return
        self._spoiled.remove(top)
        self._note_source(top, by_recorder=False)
        for original in trees.files(self._originals[top]):
            entry = original.relative_to(self._originals[top])
            if trees.describe(top / entry) != trees.describe(original):
                trees.copy(original, self._fleet.folder / "mended")
                (self._fleet.folder / "mended").rename(top / entry)
                self._fleet.note("mend", machine, top=str(top), entry=str(entry))
        self._note_source(top, by_recorder=True)

    def _note_source(self, path: Path, by_recorder: bool) -> None:
        self._fleet.note("source", None, path=str(path), by_recorder=by_recorder, snapshot=trees.snapshot(path))

    def _back_up(self, machine: Machine, random: Random) -> None:
        if machine in self._peers:
            self._restart(machine, random)
            trees.remove(machine.folder.with_suffix(".backup"))
            for part in (machine.state, machine.out):
                if part.exists():
                    trees.copy(part, machine.folder.with_suffix(".backup") / part.name)

    def _lose_disk(self, machine: Machine, random: Random) -> None:
        """Empties its folders, or puts back an earlier copy of them."""
        if machine not in self._peers:
            return
        self._restart(machine, random)
        self._make_room(machine)
        for part in random.choice([[machine.state, machine.out], [machine.state], [machine.out]]):
            backup = machine.folder.with_suffix(".backup") / part.name
            trees.remove(part)
            if backup.exists():
                trees.copy(backup, part)
            self._fleet.note("reset", machine, place=part.name, how="rolled back" if backup.exists() else "wiped")
        if machine.volume:
            machine.volume.sync()

    def _settle(self) -> bool:
        """Waits until all hold one newest version of each bundle, and its bytes are right."""

        def agree(name: str) -> bool:
            claims = [machine.complete.get(name, {}) for machine in self._fleet.machines]
            number = max(version["version"] for version in self._versions[name])
            return any(
                all(c.get("content_hash") == v["content_hash"] and c["version"] == number for c in claims)
                and all(v["snapshot"].items() <= trees.snapshot(Path(c["path"])).items() for c in claims)
                for v in self._versions[name]
            )

        def settled() -> bool:
            for machine in self._fleet.machines:
                self._start(machine)  # as its service would. The checker judges why it had exited
            self._fleet.wait(0.5)
            return all(map(agree, self._versions))

        return self._fleet.settle(settled)

    def _spoil_everyone(self) -> None:
        """Changes bytes under one source and most finished peers, and waits until each has named its file."""
        fleet, first = self._fleet, len(self._fleet.records)
        sources = []
        for machine in fleet.machines[:-1]:
            top = Path(machine.complete["maps"]["path"])
            if top in self._originals:
                self._spoil(machine, top, damage.OF_BYTES, self._random)
                sources.append((machine, top))
            else:
                self._harm(machine, "installed", top, damage.OF_BYTES, self._random)
        fleet.wait_until(lambda: not history.unnamed_damage(fleet.records[first:]))
        fleet.note("noticed", None, since=first)
        for machine, top in sources:
            self._mend(machine, top)

    def _finish(self) -> None:
        for machine in self._fleet.machines:
            self._fleet.stop(machine, signal.SIGTERM)
            self._fleet.verify(machine)
            self._fleet.note("remains", machine, contents=sorted(set(trees.snapshot(machine.out).values())))
        for path in self._originals:
            self._note_source(path, by_recorder=False)
        self._fleet.note("end", None)
