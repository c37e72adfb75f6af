"""A siege in which no disk is damaged, but users work in the installed files and operators make mistakes."""

import itertools
import mmap
import signal
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from random import Random

from . import trees, users
from .fleet import Machine
from .history import LOGS
from .siege import Siege
from .users import Program

NOTICED_S = 6  # a peer looks at its files every 2 s
WITHDRAWAL_HEARD_S = 15  # no event comes while withdrawn work is left
RESCUED = "rescued"  # a user's folder in OUT, where marks are still looked for
MISTAKES = ["half copied", "mapped", "unfolded log", "shrunken", "unmounted", "output folder"]


class Workday(Siege):
    """`maps` and `forms` are folders, and `doses` is one database. Only `maps` is not withdrawn among the faults."""

    SCENARIO = "workday"

    def __init__(self, folder: Path, seed: int, seconds: float, disks: str, scale: int) -> None:
        super().__init__(folder, seed, seconds, disks, scale)
        self._versions = {name: [] for name in ("maps", "forms", "doses")}
        self._office = self._publishers[0]
        self._programs: list[Program] = []
        self._editions = itertools.count()
        self._rescued: dict[str, set[Path]] = defaultdict(set)  # by machine

    def _add_machine(self, name: str) -> Machine:
        machine = super()._add_machine(name)
        machine.options[-1] = f"[ -e '{machine.folder}.broken' ] && exit 3\n{machine.options[-1]}"
        return machine

    def _prepare(self) -> None:
        for name in self._versions:
            self._publish_edition(self._office, name, self._random)
        for machine in self._fleet.machines:
            self._fleet.start(machine)
        self._fleet.wait_until(lambda: sum(len(peer.complete) for peer in self._peers) >= 2 * len(self._peers))
        for _ in range(int(1.5 * self._seconds)):
            use = partial(self._use, self._random.choice(self._peers), Random(self._random.random()))
            self._at(self._fleet.now() + self._random.uniform(0, self._seconds), use)

    def _faults(self) -> Sequence[Callable[[Machine, Random], None]]:
        of_machines = [self._restart, self._restart, self._cut_power, self._cut_power, self._pause, self._cut]
        of_fleets = [self._fill_disk, self._fill_disk, self._cut_site, self._black_out_site, self._publish_and_crash]
        of_operators = [self._blunder, self._blunder, self._hurry, self._withdraw, self._carry_stick]
        return [*of_machines, *of_fleets, *of_operators, self._look, self._glance, self._verify, self._verify]

    # ---- Users ----

    def _use(self, machine: Machine, random: Random) -> None:
        """A program opens a file, writes now and then or never, and exits or crashes."""
        name = random.choice(list(self._versions))
        kind, entry = (
            (random.choice(["database", "idle database"]), ".") if name == "doses" else random.choice(users.USES)
        )
        if machine.paused:  # it may hold a lease
            return
        program = self._open(machine, name, kind, entry)
        now, life_s = self._fleet.now(), random.choice([0, 0, 1, 5, 15]) * random.uniform(0.5, 1.5)
        for _ in range(random.choice([0, 1, 3, 6])):
            self._at(now + random.uniform(0, life_s), program.write)
        self._at(now + life_s, partial(program.end, crash=random.random() < 0.3))

    def _open(self, machine: Machine, name: str, kind: str, entry: str) -> Program:
        self._programs.append(Program(self._fleet, machine, machine.out / name, kind, entry))
        return self._programs[-1]

    def _open_files(self, machine: Machine, kind: str | None = None) -> list[str]:
        running = [program for program in self._programs if program.machine is machine and program.running]
        return [str(program.path) for program in running if kind in (None, program.kind)]

    def _cut_power(self, machine: Machine, random: Random) -> None:
        self._fleet.pause(machine)
        for program in self._programs:
            if program.machine is machine:
                program.end(crash=True)
        super()._cut_power(machine, random)
        self._fleet.resume(machine)

    # ---- Operators ----

    def _make_edition(self, machine: Machine, name: str, random: Random) -> Path:
        """On the publisher's own disk, and not synced."""
        self._make_room(machine)
        path = machine.folder / f"{name}.{next(self._editions)}"
        size = int(self._mbit * 1e6 / 8)
        if name == "doses":
            users.make_database(
                path, ["wal", "wal", "delete"][self._seed % 3], random.randint(size, size * 3 // 2), random
            )
        else:
            users.make_folder(path, next((Path(v["path"]) for v in self._versions[name][-1:]), None), size, random)
        return path

    def _publish_edition(self, machine: Machine, name: str, random: Random, *options: str) -> None:
        self._publish(machine, name, self._make_edition(machine, name, random), *options)

    def _publish_next(self, random: Random) -> None:
        machine = self._publishers[1] if random.random() < 0.2 else self._office
        self._publish_edition(machine, random.choice(list(self._versions)), random)

    def _hurry(self, _: Machine, random: Random) -> None:
        """Versions come faster than any link fetches them."""
        name, gap_s = random.choice(list(self._versions)), random.choice([0, 0.7, 2])
        for i in range(3):
            self._at(self._fleet.now() + i * gap_s, partial(self._publish_edition, self._office, name, random))

    def _withdraw(self, _: Machine, random: Random) -> None:
        name = random.choice(["forms", "doses"])
        self._fleet.withdraw(self._office, name)
        self._soon(random, partial(self._publish_edition, self._office, name, random))

    def _blunder(self, _: Machine, random: Random) -> None:
        fleet, office, mistake = self._fleet, self._office, random.choice(MISTAKES)
        path = draft = self._make_edition(office, "maps", random)
        with ExitStack() as stack:
            if mistake == "half copied":
                stack.enter_context((path / "arriving.bin").open("wb", buffering=0)).write(random.randbytes(5000))
            elif mistake == "mapped":
                with (path / "mapped.bin").open("r+b") as file:
                    stack.enter_context(mmap.mmap(file.fileno(), 0))[0] = 1
            elif mistake == "unfolded log":
                users.leave_log(path / "wal.db")
            elif mistake == "shrunken":
                (path / "large.bin").unlink()
            elif mistake == "unmounted":
                trees.remove(path)
                (path / random.choice([".", "lost+found"])).mkdir(parents=True)
            else:
                path = random.choice(self._peers).out / "maps"
            fleet.command(office, "publish", path, "--name", "maps", *fleet.signer(office))
        fleet.note("blunder", office, mistake=mistake, code=fleet.records[-1]["code"])
        trees.remove(draft)

    def _verify(self, machine: Machine, _: Random) -> None:
        """Beside a live peer. A verdict is recorded only if the files were the same before and after it."""
        fleet = self._fleet
        if machine.paused:
            return
        before = {name: trees.snapshot(machine.out / name) for name in self._versions}
        for event in fleet.command(machine, "verify", *fleet.places(machine)):
            path, snapshot = machine.out / event["name"], before[event["name"]]
            if event["event"] == "verdict" and event["path"] == str(path) and trees.snapshot(path) == snapshot:
                fleet.note("verdict", machine, **event, snapshot=snapshot)

    # ---- After the faults ----

    def _publish_last(self, *names: str) -> None:
        """Wins over all others, and so restores the files that are no longer repaired."""
        for name in names:
            signed = [r for r in self._fleet.records if r["kind"] in ("published", "withdrawal") and r["name"] == name]
            self._publish_edition(
                self._office, name, self._random, "--number", str(max(r["version"] for r in signed) + 1)
            )

    def _wind_down(self) -> None:
        """One wait that runs out fails the history, so it skips to the search for the users' work."""
        self._publish_last(*self._versions)
        if finished := self._settle() and self._go():
            self._pester()
            finished = self._break_a_hook()
        if self._take_stock(trees_max=2) and finished and self._settle():
            self._withdraw_all()
            self._take_stock(trees_max=0)

    def _withdraw_all(self) -> None:
        """A phone asks each machine for a file as soon as it has reported that. A publisher still has its own."""
        fleet, first = self._fleet, len(self._fleet.records)
        for name in self._versions:
            fleet.withdraw(self._office, name)
        unasked = {(machine.name, name): machine for machine in fleet.machines for name in self._versions}

        def asked_all() -> bool:
            for event in [r for r in fleet.records[first:] if r["kind"] == "withdrawn"]:
                if machine := unasked.pop((event["machine"], event["name"]), None):
                    self._read_from(machine, self._versions[event["name"]][-1], self._random)
            return not unasked

        fleet.wait_until(asked_all, WITHDRAWAL_HEARD_S)

    def _go(self) -> bool:
        self._accept_the_fleets_versions()
        self._move_withdrawn_work_away()
        self._desk.wait_for_go()
        return any(view["verdict"] == "go" for view in [r for r in self._fleet.records if r["kind"] == "view"][-1:])

    def _withdrawn_work(self, machine: Machine) -> set[Path]:
        """What `status` lists as kept in the folders of versions that have been withdrawn."""
        return self._listed_as_kept(machine) & self._withdrawn_files(machine)

    def _move_withdrawn_work_away(self) -> None:
        """It must prevent a go until then. Nothing else is moved, so what the peer should have deleted still does."""
        fleet = self._fleet
        if holders := [machine.name for machine in fleet.machines if self._withdrawn_work(machine)]:
            fleet.note("leftovers", None, holders=holders)
            self._desk.look(steady=False)

        def cleared(machine: Machine) -> bool:
            work = self._withdrawn_work(machine)
            for path in work:
                for part in [path, *(Path(f"{path}{log}") for log in LOGS), *users.scraps_beside(path)]:
                    if part.exists():
                        new = machine.out / RESCUED / part.relative_to(machine.out)
                        new.parent.mkdir(parents=True, exist_ok=True)
                        part.rename(new)
                        self._rescued[machine.name] |= {new} if part in work else set()
            return not any("withdrawn" in (status["obstacle"] or "") for status in fleet.glance(machine))

        fleet.wait_until(lambda: all(map(cleared, fleet.machines)))

    def _pester(self) -> None:
        """One program stays open. Two others keep undoing repairs, and the second of those also deletes a file."""
        fleet, (busy, *pestered) = self._fleet, self._peers[:3]
        lasting = self._open(busy, "doses", "database", ".")
        lasting.write()

        def copies(machine: Machine) -> int:
            return sum(path.name == "large.bin" for path in self._listed_as_kept(machine))

        def restored(times: int) -> bool:
            return min(map(copies, pestered)) >= times

        for runs in range(1, 6):
            for machine in pestered:
                program = self._open(machine, "maps", "append", "large.bin")
                program.write()
                program.end()
            (pestered[1].out / "maps/cache.bin").unlink(missing_ok=True)
            fleet.note(
                "damage",
                pestered[1],
                place="installed",
                how="delete",
                top=str(pestered[1].out / "maps"),
                entry="cache.bin",
            )
            fleet.wait_until(partial(restored, runs), NOTICED_S)
        for machine in pestered:
            fleet.note("pestered", machine, copies=copies(machine))
        self._expect_no_go([busy, pestered[0]], "modified")
        lasting.end()

    def _break_a_hook(self) -> bool:
        machine = self._peers[-1]
        broken = machine.folder.with_suffix(".broken")
        broken.touch()
        self._publish_last("maps")
        if not self._settle():
            return False
        self._expect_no_go([machine], "hook")
        broken.unlink()
        self._fleet.stop(machine, signal.SIGTERM)  # which spares the wait for its next attempt
        return self._settle() and self._go()

    def _expect_no_go(self, machines: list[Machine], obstacle: str) -> None:
        for machine in machines:
            self._fleet.note("obstacle", machine, obstacle=obstacle, statuses=self._fleet.glance(machine))
        self._desk.look(steady=False)

    def _listed_as_kept(self, machine: Machine) -> set[Path]:
        listed = {path for status in self._fleet.glance(machine) for path in status.get("kept", [])}
        return {file for path in listed for file in trees.files(Path(path))}

    def _take_stock(self, trees_max: int) -> bool:
        """No program runs. Each bundle may keep `trees_max` earlier trees, besides those that hold only users' work."""

        def kept(machine: Machine) -> dict[str, list[str]]:
            work = self._listed_as_kept(machine)
            work |= {scrap for path in work for scrap in users.scraps_beside(path)}
            found = {name: [*machine.out.glob(f".kestrel/{name}@*")] for name in self._versions}
            for name, paths in found.items():
                earlier = set(machine.out.glob(f"_versions/{name}/*")) - {trees.shown(machine.out / name).parent}
                holds = {home: set(trees.files(home)) for home in sorted(earlier)}
                paths += [home for home, files in holds.items() if not (files and files <= work)]
            if trees_max == 0:
                found = {name: [*paths, *machine.out.glob(f"{name}*")] for name, paths in found.items()}
            return {name: [path.name for path in paths] for name, paths in found.items()}

        fleet = self._fleet
        pruned = fleet.wait_until(lambda: all(len(t) <= trees_max for m in fleet.machines for t in kept(m).values()))
        for machine in fleet.machines:
            fleet.stop(machine, signal.SIGTERM)
            marks, aside = (
                users.find_marks(machine.out),
                {str(p): trees.describe(p) for p in self._listed_as_kept(machine) | self._rescued[machine.name]},
            )
            fleet.note("stock", machine, kept=kept(machine), trees_max=trees_max, marks=marks, aside=aside)
            fleet.start(machine)
        return pruned
