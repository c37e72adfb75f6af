# An office that was off for 25 pushes objected

**Found by** a model testing pushes.

**Cause.** Its repeat had left the head's 24 handovers, and it asked other machines only if another list was full.

**Fix.** It asks if either is full.

**Test.** `test_fleets_history.py`.
