"""Open bugs in the use of links. See the README's known issues.

Real processes show these only on a quiet machine, so the tests run the same peer in the simulator, whose results depend
on nothing but the build and the seed."""

from harness import expect, known_bug
from simulated import MATRIX, simulate


@known_bug("with no cast, a crowd floods its shared channel")
def test_under_a_tenth_of_what_is_sent_overflows_a_channel():
    dropped = max(result["dropped_percent"] for result in simulate(MATRIX / "one_channel.toml", seeds=8))
    expect(dropped < 10, f"{dropped}% of what was sent was dropped")


@known_bug("a policer drops about a tenth of a short transfer")
def test_under_a_tenth_of_what_is_sent_overflows_a_policer():
    dropped = max(result["dropped_percent"] for result in simulate(MATRIX / "policer.toml", seeds=8))
    expect(dropped < 10, f"{dropped}% of what was sent was dropped")
