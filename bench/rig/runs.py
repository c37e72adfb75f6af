"""Runs one scenario on the link bed or in the simulator. Both take the same files and give the same summary."""

import json
import shutil
import subprocess
import tempfile
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

from . import Json


class RunError(Exception):
    """A run ended without a result."""


@dataclass(frozen=True)
class Run:
    result: Json
    events: dict[str, list[Json]] = field(default_factory=dict)  # what each host printed, by its name


def on_bed(bed: Path, binary: Path, scenario: Path, settings: Sequence[str], keep: Path | None = None) -> Run:
    """With `keep`, the result and the hosts' logs stay in that folder."""
    with tempfile.TemporaryDirectory(prefix="kestrel-bed-") as scratch:
        work = Path(scratch)
        result = _result_of([bed / "run", scenario, "--bin", binary, "--keep", work], settings)
        events = {log.parent.name: _events_in(log) for log in work.glob("hosts/*/stdout.log")}
        if keep:
            shutil.copytree(work, keep, ignore=shutil.ignore_patterns("disk", "bundles", "keys"), dirs_exist_ok=True)
    return Run(result, events)


def in_simulator(simulator: Path, scenario: Path, settings: Sequence[str]) -> Run:
    return Run(_result_of([simulator, scenario], settings))


def _result_of(command: list[Path | str], settings: Sequence[str]) -> Json:
    words = [*map(str, command), "--json", *(word for setting in settings for word in ("--set", setting))]
    try:
        done = subprocess.run(words, capture_output=True, text=True, check=False)
    except OSError as error:
        raise RunError(str(error)) from error
    try:
        return dict(json.loads(done.stdout.splitlines()[-1]))
    except (IndexError, ValueError) as error:
        raise RunError(f"{' '.join(words)} exited with {done.returncode}: {done.stderr.strip()[-600:]}") from error


def _events_in(log: Path) -> list[Json]:
    lines = log.read_text(errors="replace").splitlines()
    return [json.loads(line) for line in lines if line.startswith("{") and line.endswith("}")]
