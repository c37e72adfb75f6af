# Another site's laptop stood in for its namesake

**Found by** a model testing the clients. North's laptop-1 had never run, and south's was counted for it under `--site north`.

**Cause.** A row was placed on the roster's word alone.

**Fix.** A machine that reports another label confirms a site's go only if its row has its id. Otherwise the verdict is UNCONFIRMED.

**Test.** `tests/verdict/machines_test.cpp`.

**Cost.** Where roster and machines use different words for a site, the question must use the machines' word.
