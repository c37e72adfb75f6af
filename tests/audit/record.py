"""The recorder, which __main__.py starts in namespaces of its own: FOLDER SCENARIO SEED SECONDS DISKS SCALE."""

import sys
from pathlib import Path

from . import meter, outage, race, roll_call, stall
from .siege import Siege
from .storm import Storm
from .workday import Workday

if __name__ == "__main__":
    folder, scenario, seed, seconds, disks, scale = sys.argv[1:]
    if scenario in race.PATHS:
        race.run(Path(folder), int(seed), float(seconds), scenario)
    elif scenario == "outage":
        outage.run(Path(folder), int(seed))
    elif scenario == "stall":
        stall.run(Path(folder), int(seed), disks)
    elif scenario == "meter":
        meter.run(Path(folder), int(seed))
    elif scenario == "roll-call":
        roll_call.run(Path(folder), int(seed))
    else:
        kind = {"storm": Storm, "siege": Siege, "workday": Workday}[scenario]
        kind(Path(folder), int(seed), float(seconds), disks, int(scale)).run()
