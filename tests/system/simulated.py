"""Runs the peer in the simulator, whose results depend on nothing but the build and the seed."""

import json
import subprocess
from pathlib import Path
from statistics import median

from harness import KESTREL, PATIENCE_S, ROOT

SCENARIOS, MATRIX = Path(__file__).with_name("scenarios"), ROOT / "sim/matrix/scenarios"
SIMULATION_PATIENCE_S = 5 * PATIENCE_S  # a run is all computing, so it slows with the machine's load


def run_scenario(scenario, *options):
    """What the simulator printed. It fails unless every peer finished."""
    command = [Path(KESTREL).with_name("kestrel-sim"), scenario, *options]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=SIMULATION_PATIENCE_S, check=True).stdout


def simulate(scenario, *changes, seeds=3):
    """The results of that many runs, in each of which every peer finished."""
    results = []
    for seed in range(1, seeds + 1):
        settings = [part for change in (*changes, f"seed={seed}") for part in ("--set", change)]
        results.append(json.loads(run_scenario(scenario, "--threads", "1", "--json", *settings).splitlines()[-1]))
    return results


def median_of(key, results):
    return median(result[key] for result in results)


def cost_of_loss(scenario, *changes, seeds):
    """The median time with the scenario's loss, over that with none."""
    with_loss = simulate(scenario, *changes, seeds=seeds)
    return median_of("p50_s", with_loss) / median_of("p50_s", simulate(scenario, "loss=0"))
