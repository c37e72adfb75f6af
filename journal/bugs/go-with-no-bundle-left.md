# A laptop with no bundle left got a go

**Found by** a model testing the clients. Its `only` matched just a name that had been withdrawn.

**Cause.** The verdict asked whether the fleet had a bundle left, and not this machine.

**Fix.** A machine whose targets are all withdrawals is `no_bundle`, as `--exit-when-complete` already said.

**Test.** `tests/verdict/machines_test.cpp`.

**Cost.** None.
