"""An operator's desk: runs `kestrel fleet` beside the recorder, and records each answer."""

import json
import os
import subprocess
from pathlib import Path

from .fleet import KESTREL, PATIENCE_S, Fleet, Machine


class Desk:
    def __init__(self, fleet: Fleet, contacts: list[Machine]) -> None:
        self._fleet, self._contacts = fleet, contacts
        self._answer = fleet.folder / "view.jsonl"
        self._process: subprocess.Popen[bytes] | None = None
        self._began = 0.0

    def ask(self, *options: str, state: Path | None = None) -> None:
        """Returns at once. It expects every machine, and keeps its list of peers from one question to the next."""
        fleet = self._fleet
        arguments = ["fleet", "--config", "/dev/null", "--fleet", str(fleet.folder / "keys/fleet.toml"), *options]
        arguments += ["--state", str(state or fleet.folder / "desk")]
        arguments += [] if "--roster" in options else ["--expect", str(len(fleet.machines))]
        arguments += [word for contact in self._contacts for word in ("--peer", contact.ip)]
        environment = os.environ | {"XDG_CACHE_HOME": str(fleet.folder / "cache")}
        self._began = fleet.now()
        with self._answer.open("w") as answer:
            self._process = subprocess.Popen([KESTREL, *arguments, "--all", "--json"], stdout=answer, env=environment)

    def idle(self, steady: bool = False) -> bool:
        """Records the answer once it has come. A steady fleet did not change while it was asked."""
        if self._process is not None and self._process.poll() is not None:
            self._fleet.listen()
            view = json.loads(self._answer.read_text().splitlines()[-1])
            self._fleet.note("view", None, **view, began=self._began, steady=steady, code=self._process.returncode)
            self._process = None
        return self._process is None

    def look(self, *options: str, state: Path | None = None, steady: bool = True) -> None:
        """Asks, and waits for the answer."""
        self._fleet.wait_until(self.idle)
        self.ask(*options, state=state)
        if not self._fleet.wait_until(lambda: self.idle(steady), PATIENCE_S + 10):
            raise RuntimeError("kestrel fleet never answered")

    def wait_for_go(self) -> None:
        self.look("--wait", "--timeout", f"{PATIENCE_S}s", *self._roster_after_wipes())

    def _roster_after_wipes(self) -> list[str]:
        """A wiped machine has had two ids, so the operator gives the present one. The other rows have none."""
        fleet = self._fleet
        wiped = {r["machine"] for r in fleet.records if r["kind"] == "reset" and r["place"] == "state"}
        if not wiped:
            return []
        rows = ["name,id"]
        for machine in fleet.machines:
            keys = fleet.command(machine, "key", "list", *fleet.places(machine)) if machine.name in wiped else []
            rows.append(f"{machine.name},{keys[-1]['id'] if keys else ''}")
        (roster := fleet.folder / "roster.csv").write_text("\n".join(rows) + "\n")
        return ["--roster", str(roster)]
