"""Features and faults meet at random, and a model says what must come of it. KESTREL_MIXED_SEEDS=1-100 runs more."""

import os
from contextlib import ExitStack

import pytest
from mixed_fleet import MixedFleet
from mixed_history import History

FIRST, _, LAST = os.environ.get("KESTREL_MIXED_SEEDS", "1-4").partition("-")
ROUNDS = int(os.environ.get("KESTREL_MIXED_ROUNDS", "2"))  # up to 4, each with another incident


@pytest.mark.parametrize("seed", range(int(FIRST), int(LAST or FIRST) + 1))
def test_every_machine_finishes_and_the_verdict_is_the_models(fleet, lab, seed):
    with ExitStack() as cleanup:
        History(seed, MixedFleet(fleet, lab, cleanup), fleet.folder).play(ROUNDS)
