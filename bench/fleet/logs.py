"""The files of JSON lines in a run's folder."""

import json
from pathlib import Path
from typing import Any

Json = dict[str, Any]
BUNDLE = "bundle"


def append(path: Path, value: Json) -> None:
    with path.open("a") as file:
        file.write(json.dumps(value, separators=(",", ":")) + "\n")


def read(path: Path) -> list[Json]:
    """Leaves out a line that a kill has cut short."""
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return [json.loads(line) for line in lines if line.endswith("}")]


def launches(data: Path) -> dict[int, list[Json]]:
    """Each peer's launches by its port, oldest first."""
    found: dict[int, list[Json]] = {}
    for launch in read(data / "launches.jsonl"):
        found.setdefault(launch["port"], []).append(launch)
    return found


def events_path(data: Path, launch: Json) -> Path:
    return data / "logs" / f"{launch['port']}.{launch['run']}.jsonl"
