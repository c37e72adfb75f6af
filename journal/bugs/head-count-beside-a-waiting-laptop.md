# A head count gave GO beside a laptop that waited

**Found by** a model testing the clients. The command and the metric said GO, and only the page did not.

**Cause.** The decision only listed machines that wait to be admitted.

**Fix.** With `--expect` and no roster they prevent a go, unless they are relays or build servers.

**Test.** `tests/verdict/machines_test.cpp`.

**Cost.** Whoever has an old fleet.toml can block a head count. A roster is not affected.
