# Short outages passed for a flood guard

**Found by** a model testing delivery. Five outages of 4 s capped 100 Mbit/s at 1.2, for an hour.

**Cause.** Each outage cut the cap and made the hold four times longer, although outages at every rate speak against a guard. Random changes in the simulator showed more:
the silence after a finished bundle counted as an outage too, so an idle peer could begin its next bundle at a third.

**Fix.** A hold is 20 s. It grows only when the link is sound throughout and fails as the hold ends, twice. Silence counts only while the peer lacks something.

**Test.** `tests/rate/guard_test.cpp`, and two in `tests/sim/changing_links_test.cpp`, one of which has a real guard.

**Cost.** A real guard is tripped after 20, 20 and 80 s, and then every 5 minutes, where it was after 1, 4, 16 and 60 minutes. A laptop that leaves such a guard keeps its cap for up to 5 minutes.

**Wrong guess.** At first any outage after a hold made the next hold longer. Three pauses in a row then cost minutes.
