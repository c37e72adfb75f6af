"""The questions that checks ask of a history."""

import hashlib
from collections import Counter
from collections.abc import Iterator

from .history import LOGS, Record, Snapshot, differences

# Nobody can report on a change that comes between its last look and its report. So a change this shortly before a
# `complete`, pauses left out, is not held against it. It must still be repaired, and such cases are counted.
LAST_LOOK_S = 0.25
TOTALS = ("decoded_bytes", "saved_bytes")
EMPTY_FILE = f"file {hashlib.sha256().hexdigest()}"

Finding = tuple[Record, str]
Findings = Iterator[Finding]


def affected(change: Record) -> set[str]:
    """The entries of a snapshot that one `damage` can alter."""
    entry: str = change["entry"]
    beside = {"database": (*LOGS, "-shm"), "save": ("~",)}.get(change["how"], ())
    return {entry, *(("" if entry == "." else entry) + suffix for suffix in beside)}


class History:
    def __init__(self, records: list[Record]) -> None:
        self.records = records
        self.tally: Counter[str] = Counter()  # how much was judged, to show that a pass means something

    def of(self, *kinds: str) -> list[Record]:
        return [record for record in self.records if record["kind"] in kinds]

    def before(self, record: Record, *kinds: str) -> list[Record]:
        """On the same machine."""
        return [r for r in self.of(*kinds) if r["machine"] == record["machine"] and r["at"] <= record["at"]]

    def after(self, record: Record, *kinds: str) -> list[Record]:
        """On the same machine."""
        return [r for r in self.of(*kinds) if r["machine"] == record["machine"] and r["at"] > record["at"]]

    def withdrawn_at(self, claim: Record, *, removed: bool = False) -> list[float]:
        """When its machine logged a real withdrawal of that version. No event says so if the name is in use again."""
        name, number = claim["name"], claim["version"]
        if not any(end["name"] == name and end["version"] > number for end in self.of("withdrawal")):
            return []
        words = [f"version {number} of {name} has been withdrawn"]
        if not removed:
            words.append(f"a withdrawn version of {name} stays installed")
        return [log["at"] for log in self.after(claim, "log") if any(it in log["text"] for it in words)]

    def published(self, name: str) -> list[Record]:
        return [version for version in self.of("published") if version["name"] == name]

    def signed(self, claim: Record) -> Record | None:
        same = ("version", "content_hash")
        versions = [v for v in self.published(claim["name"]) if all(v[key] == claim.get(key) for key in same)]
        ends = [end for end in self.of("withdrawal") if all(end[key] == claim[key] for key in ("name", "version"))]
        return next(iter(versions + ends), None)

    def wrong_entries(self, claim: Record, signed: Snapshot) -> list[str]:
        """Where its snapshot differs. A file that a user added may stay, unless it is a log with content."""
        found: Snapshot = claim["snapshot"]
        changes = [change for change in self.before(claim, "damage") if change["place"] == "installed"]
        added = {entry for change in changes for entry in affected(change)} - signed.keys() - {"."}
        harmless = {entry for entry in added if not entry.endswith(LOGS) or found.get(entry) == EMPTY_FILE}
        return [entry for entry in differences(found, signed) if entry not in harmless]

    def just_changed(self, claim: Record) -> set[str]:
        """The entries that changed too late for this `complete` to know."""
        started_at = self.before(claim, "start")[-1]["at"]
        said_at = started_at + claim["uptime_s"]
        marks = self.before(claim, "start", "pause", "resume")
        entries = set()
        for change in self.before(claim, "damage"):
            awake_s = 0.0
            for mark, until in zip(marks, [*(m["at"] for m in marks[1:]), said_at], strict=True):
                if mark["kind"] != "pause":
                    awake_s += max(0, min(until, said_at) - max(mark["at"], change["at"]))
            if awake_s < LAST_LOOK_S and change["at"] > started_at:
                entries |= affected(change)
        return entries
