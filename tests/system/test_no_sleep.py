"""A system test waits for an event, or holds a call or packets. See wait_until, barrier.py and held_link.py."""

import re
from pathlib import Path

DELAY = re.compile(r"\bsleep\(|\bdelay_(?:enter|exit)=")  # Python's, and strace's

# How many each file may have, and why.
ALLOWED = {
    "harness.py": (1, "wait_until polls"),
    "test_database_storms.py": (2, "the programs of the storm work at random moments"),
    "test_delivery.py": (1, "the peer is stopped at several moments, and any is right"),
    "test_field.py": (1, "the length of a pause"),
    "test_hidden_writers.py": (1, "nothing must happen, and the peer does not show its looks"),
    "test_last_word.py": (1, "a slow disk"),
    "test_updates.py": (1, "the length of an outage"),
}


def test_no_other_test_sleeps_or_delays_a_call():
    files = [path for path in Path(__file__).parent.glob("*.py") if path.name != Path(__file__).name]
    found = {path.name: len(DELAY.findall(path.read_text())) for path in files}
    assert found["harness.py"] == 1
    assert {name: count for name, count in found.items() if count > ALLOWED.get(name, (0, ""))[0]} == {}
