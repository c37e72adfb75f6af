"""A storm in which whole sites fail, while operators watch the fleet, act on completions and carry sticks."""

import hashlib
import http.client
import signal
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from random import Random
from urllib.parse import quote

from . import damage, trees
from .desk import Desk
from .fleet import Machine
from .history import Record
from .storm import Storm
from .volume import Volume

# Its first run fails for odd versions, and must be repeated.
PRIVATE = ("meds", "doses")  # in odd seeds
HOOK = """about="$KESTREL_NAME $KESTREL_VERSION $KESTREL_CONTENT_HASH $KESTREL_PATH"
echo "hook begins $about"; sleep 0.4
if [ $((KESTREL_VERSION % 2)) = 1 ] && [ "$KESTREL_ATTEMPT" = 1 ]; then echo "hook fails $about"; exit 1; fi
echo "hook ends $about"
"""


class Siege(Storm):
    SCENARIO = "siege"

    def __init__(self, folder: Path, seed: int, seconds: float, disks: str, scale: int) -> None:
        super().__init__(folder, seed, seconds, disks, scale)
        self._desk = Desk(self._fleet, self._publishers)
        (folder / "stick").mkdir()
        self._stick_volume = Volume(folder / "stick", disks) if disks else None
        for tick in range(int(2 * seconds)):
            self._at(self._fleet.now() + tick / 2, self._keep_watching)
            self._at(self._fleet.now() + tick / 2, partial(self._download, Random(tick)))

    def _add_machine(self, name: str) -> Machine:
        machine = super()._add_machine(name)
        machine.options += ["--name", name, "--serve-files", "127.0.0.1:0", "--serve", "*", "--on-complete", HOOK]
        return machine

    def _faults(self) -> Sequence[Callable[[Machine, Random], None]]:
        of_fleets = [self._cut_site, self._black_out_site, self._publish_and_crash]
        return [*super()._faults(), *of_fleets, *[self._glance, self._carry_stick] * 3]

    def _publish(self, machine: Machine, name: str, path: Path, *options: str) -> None:
        if name in PRIVATE and self._seed % 2 == 1:
            path.chmod(path.stat().st_mode & 0o700)
        super()._publish(machine, name, path, *options)

    def _keep_watching(self) -> None:
        if self._desk.idle():
            self._desk.ask()

    def _download(self, random: Random) -> None:
        version = random.choice(random.choice(list(self._versions.values())))
        self._read_from(random.choice(self._fleet.machines), version, random)

    def _read_from(self, machine: Machine, version: Record, random: Random) -> None:
        """A phone asks for a file that this version has. It may be refused or cut off."""
        fleet = self._fleet
        ports = [r["port"] for r in fleet.records if r["kind"] == "serving_files" and r["machine"] == machine.name]
        files = [path for path, entry in version["snapshot"].items() if entry.startswith(("file", "program"))]
        if machine.paused or not ports or not files:
            return
        name, entry = version["name"], random.choice(files)
        connection = http.client.HTTPConnection("127.0.0.1", ports[-1], timeout=1)
        with suppress(OSError, http.client.HTTPException), closing(connection):
            connection.request("GET", quote(f"/{name}" if entry == "." else f"/{name}/{entry}"))
            if (reply := connection.getresponse()).status == 200 and (tag := reply.headers["ETag"]):
                digest = hashlib.sha256(reply.read()).hexdigest()
                fleet.note("download", machine, name=name, entry=entry, tag=tag.strip('"'), digest=digest)
            elif reply.status != 200:
                fleet.note("refusal", machine, name=name, status=reply.status)

    def _cut_site(self, machine: Machine, random: Random) -> None:
        if site := machine.site:
            self._fleet.cut_site(site, off=True)
            self._at(self._fleet.now() + random.uniform(3, 20), partial(self._fleet.cut_site, site, off=False))

    def _crash(self, machine: Machine, random: Random) -> None:
        (self._cut_power if machine.volume else self._restart)(machine, random)

    def _black_out_site(self, machine: Machine, random: Random) -> None:
        """All stop in the same instant. Those with no label count as a site."""
        members = [other for other in self._fleet.machines if other.site == machine.site]
        for member in members:
            self._fleet.pause(member)
        for member in members:
            self._crash(member, random)

    def _publish_and_crash(self, _: Machine, random: Random) -> None:
        self._publish_next(random)
        self._crash(self._publishers[0], random)

    def _glance(self, machine: Machine, random: Random) -> None:
        """Runs `status` beside a live peer, which is frozen meanwhile, and may lose its power straight after."""
        fleet, was_paused = self._fleet, machine.paused
        fleet.pause(machine)
        fleet.wait(0.05)
        harmed = any(r["machine"] == machine.name and r["kind"] in ("damage", "reset") for r in fleet.records)
        for event in fleet.glance(machine):
            # A peer that is repairing a file may hold a lease on it.
            path = Path(event["path"] or machine.out / event["name"])
            snapshot = trees.snapshot(path) if event["complete"] and not harmed else None
            fleet.note("glance", machine, **event, snapshot=snapshot)
        if random.random() < 0.4:
            self._crash(machine, random)
        elif not was_paused:
            fleet.resume(machine)

    def _carry_stick(self, machine: Machine, random: Random) -> None:
        fleet, stick = self._fleet, self._fleet.folder / "stick/bundles"
        name = random.choice(list(self._versions))
        holders = [other for other in fleet.machines if name in other.complete and not other.paused]
        if machine not in self._peers or not holders:
            return
        trees.remove(stick)
        holder = random.choice(holders)
        exported = fleet.command(holder, "export", stick, "--name", name, *fleet.places(holder))
        if self._stick_volume:  # pulled out as soon as the command has returned
            self._stick_volume.cut_power()
            self._stick_volume.restore_power()
        sound = bool(exported) and random.random() < 0.6
        if not sound and (filled := [path for path in trees.files(stick) if path.stat().st_size]):
            random.choice([damage.edit, damage.truncate, damage.delete])(random.choice(filled), random)
        fleet.stop(machine, signal.SIGKILL)
        self._make_room(machine)
        knew = [event for event in fleet.ask_status(machine) if event["name"] == name]
        events = fleet.command(machine, "import", stick, *fleet.places(machine), "--out", machine.out)
        outcome = {key: fleet.records[-1][key] for key in ("code", "log")}
        outcome |= {"open": self._open_files(machine), "open_databases": self._open_files(machine, "database")}
        outcome["withdrawn_files"] = sorted(map(str, self._withdrawn_files(machine)))
        claimed = [event for event in events if event["event"] in ("complete", "withdrawn")]
        claims = [e | {"snapshot": trees.snapshot(Path(e.get("path", machine.out / name)))} for e in claimed]
        fleet.note("stick", machine, exported=exported, sound=sound, knew=knew, claims=claims, **outcome)
        fleet.ask_status(machine)
        self._crash(machine, random)

    def _withdrawn_files(self, machine: Machine) -> set[Path]:
        """All that lie in the folders of versions that have been withdrawn."""
        ends = [record for record in self._fleet.records if record["kind"] == "withdrawal"]
        homes = [(home, end) for end in ends for home in machine.out.glob(f"_versions/{end['name']}/[0-9]*-*")]
        old = [home for home, end in homes if int(home.name.split("-")[0]) < end["version"]]
        return {path for home in old for path in trees.files(home)}

    def _open_files(self, machine: Machine, kind: str | None = None) -> list[str]:
        """Those that users' programs hold there, or only programs of that kind."""
        return []

    def _accept_the_fleets_versions(self) -> None:
        """A publication that has lost prevents a go until the operator says so. The fleet has settled."""
        for machine in self._publishers:
            for name, versions in self._versions.items():
                own = [version["content_hash"] for version in versions if version["machine"] == machine.name]
                if own and own[-1] != machine.complete[name]["content_hash"]:
                    (machine.state / "publications" / f"{name}.last").unlink(missing_ok=True)
                    self._fleet.note("accepted", machine, name=name)

    def _push(self) -> bool:
        """A build server with an empty disk pushes the next version through loss, and is discarded."""
        fleet, last = self._fleet, self._versions["maps"][-1]
        server, path = Machine("builder", fleet.folder / "builder", fleet.new_ip(), []), fleet.folder / "maps.built"
        trees.make_next(self._originals[Path(last["path"])], path, self._random)
        trees.grow_to_new_size(path, {version["total_bytes"] for version in self._versions["maps"]})
        contacts = [word for contact in self._publishers for word in ("--peer", contact.ip)]
        way = ["--push", "--allow-shrink", "--listen", server.ip, "--link-loss", "30", *contacts]
        self._versions["maps"].append(fleet.publish(server, "maps", path, *way))
        copies = [trees.snapshot(other.out / "maps") for other in fleet.machines]
        fleet.note("push", server, code=fleet.records[-2]["code"], signed=trees.snapshot(path), copies=copies)
        trees.remove(server.folder)
        return self._settle()

    def _wind_down(self) -> None:
        super()._wind_down()
        if self._fleet.records[-1]["in_time"] and self._push():
            self._accept_the_fleets_versions()
            self._desk.wait_for_go()
