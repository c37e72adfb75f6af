# `--exit-when-complete` gave 0 for a version that nobody had confirmed

**Found by** a model testing the clients.

**How it showed.** Headquarters confirmed v1 and was cut off. A neighbour then brought v2, which had been withdrawn.

**Cause.** One confirmation lasted for the whole run, whatever heads came later.

**Fix.** The flag is gone. A peer is confirmed while its present list of heads is one that a witness gave.

**Test.** `tests/census/heads_test.cpp`, seen to fail while any earlier word counted.

**Cost.** A laptop that gets a later version after losing its first contacts exits with 1.
