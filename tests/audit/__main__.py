"""Records a fleet of real peers for each seed, and judges each history. Exits with 1 if a promise was broken."""

import argparse
import itertools
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import history, race, trees, volume
from .checker import judge
from .fleet import ISOLATED, ROOT

SCENARIOS = ["storm", "siege", "workday", "outage", "stall", "meter", "roll-call", "race", "satellite"]

# A whole round: scenario, file system and number of fleets. The longest come first.
ROUND = [(scenario, "", 2) for scenario in ("roll-call", "outage", "stall", "meter")]
ROUND += [("race", "", 1), ("satellite", "", 1)]
ROUND += [
    (scenario, disks, count)
    for scenario, count in [("workday", 12), ("siege", 6), ("storm", 4)]
    for disks in volume.KINDS
]
ROUND_JOBS, RACE_SECONDS = 28, 40


def record(folder: Path, scenario: str, seed: int, seconds: float, disks: str = "", scale: int = 1) -> Path:
    """Returns the history's path. The peers end with the recorder, whose namespaces they share."""
    folder.mkdir(parents=True)
    recorder = [sys.executable, "-m", "tests.audit.record", str(folder.resolve()), scenario, str(seed), str(seconds)]
    subprocess.run([*ISOLATED, *recorder, disks, str(scale)], cwd=ROOT, check=False)
    return folder / "history.jsonl"


def report(path: Path) -> tuple[bool, Counter[str]]:
    violations, tally = judge(history.read(path))
    times = "".join(f", {what} {value}" for what, value in tally.items() if what.startswith("median"))
    print("\n  ".join([f"{path}: {'FAILED' if violations else 'ok'}{times}", *map(str, violations)]), flush=True)
    return not violations, tally


def parse_seeds(text: str) -> list[int]:
    spans = [part.split("-") for part in text.split(",")]
    return [seed for span in spans for seed in range(int(span[0]), int(span[-1]) + 1)]


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tests.audit", description=__doc__)
    parser.add_argument("--seeds", type=parse_seeds, default=[1], help="such as 1-40 or 3,7")
    parser.add_argument("--round", type=int, metavar="SEED", help="every scenario, on seeds from this one; needs root")
    parser.add_argument("--scenario", choices=SCENARIOS, nargs="+", default=["storm"], help="each runs every seed")
    parser.add_argument("--seconds", type=float, default=25, help="of faults; in a race, for one copy to cross a link")
    parser.add_argument("--disks", choices=volume.KINDS, default="", help="add power cuts and full disks; needs root")
    parser.add_argument("--scale", type=int, default=1, help="multiplies a storm's rates and sizes")
    parser.add_argument("--jobs", type=int, help=f"fleets at once: 4, or {ROUND_JOBS} in a round")
    parser.add_argument("--folder", type=Path, help="for the histories, and the files of fleets that failed")
    parser.add_argument("--check", type=Path, nargs="+", metavar="HISTORY", help="only judge these again")
    options = parser.parse_args()

    def audit(case: tuple[str, str, int]) -> tuple[bool, Counter[str]]:
        scenario, disks, seed = case
        seconds = RACE_SECONDS if options.round and scenario in race.PATHS else options.seconds
        path = record(top / f"{scenario}-{seed}", scenario, seed, seconds, disks, options.scale)
        passed, tally = report(path)
        for other in set(path.parent.iterdir()) - {path} if passed else ():
            trees.remove(other)
        return passed, tally

    if options.check:
        results = [report(path) for path in options.check]
    else:
        top = options.folder or Path(tempfile.mkdtemp(prefix="kestrel-audit-"))
        cases = list(itertools.product(options.scenario, [options.disks], options.seeds))
        if options.round:
            seeds = itertools.count(options.round)
            cases = [(scenario, disks, next(seeds)) for scenario, disks, count in ROUND for _ in range(count)]
        with ThreadPoolExecutor(options.jobs or (ROUND_JOBS if options.round else 4)) as pool:
            results = list(pool.map(audit, cases))
    total = sum((tally for _, tally in results), Counter[str]())
    print(", ".join(f"{what}: {count}" for what, count in sorted(total.items()) if not what.startswith("median")))
    print(f"{sum(passed for passed, _ in results)} of {len(results)} histories keep every promise")
    return 0 if all(passed for passed, _ in results) else 1


if __name__ == "__main__":
    sys.exit(main())
