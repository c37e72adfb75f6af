# Past ids pushed out a laptop's last word

**Found by** a model testing a fleet with a long history. After 8,300 jobs, a desk got GO for a laptop that had reported a loss, and a finished one was missing.

**Cause.** A first contact kept 8,192 cards, and dropped the oldest in silence.

**Fix.** It keeps 12 MiB of cards, and drops bad news last. Once it is nearly full its card says so, and a machine that only a saved roster speaks for then gets no go.

**Test.** `tests/census/long_past_test.cpp`, `tests/verdict/unread_test.cpp`.

**Cost.** Such a first contact needs more memory, and a count takes longer. The limit was a count at first, but full cards would then not have fitted a count's table.
