"""A history: all that the recorder did and saw, as one JSON object a line. README.md lists the kinds of record."""

import json
from pathlib import Path
from typing import Any

FORMAT = 1
LOGS = ("-wal", "-journal")  # SQLite reads these together with their database

Record = dict[str, Any]
# What is at a path: for each entry, "folder", "link TARGET", "file SHA256" or "program SHA256". The top is ".".
Snapshot = dict[str, str]


def read(path: Path) -> list[Record]:
    records: list[Record] = [json.loads(line) for line in path.read_text().splitlines()]
    if not records or records[0].get("format") != FORMAT:
        raise ValueError(f"{path} is not a history of format {FORMAT}")
    return records


def differences(a: Snapshot, b: Snapshot) -> list[str]:
    return sorted(entry for entry in a.keys() | b.keys() if a.get(entry) != b.get(entry))


def unnamed_damage(records: list[Record]) -> list[Record]:
    """The `damage` records whose file the machine's log does not name."""
    lines = [record for record in records if record["kind"] == "log"]

    def named(change: Record) -> bool:
        name = Path(change["top"], change["entry"]).name
        return any(line["machine"] == change["machine"] and f'{name}"' in line["text"] for line in lines)

    return [record for record in records if record["kind"] == "damage" and not named(record)]
