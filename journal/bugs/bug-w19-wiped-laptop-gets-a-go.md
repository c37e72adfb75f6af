# W19: a wiped laptop that waits got a go by its old identity

**Found by** a model testing enrolment.

**How it showed.** After a first contact's date was corrected, or once 256 machines had waited.

**Cause.** The two identities were ordered by their cards' ages, which come from dates across a restart. The gate
dropped the 257th card and told nobody.

**Fix.** The old identity counts only if it has answered this watcher since the waiting card came. The gate keeps one
more place for each member's name. While 256 machines wait, members that are off give no go, since some gate may not
have known the name.

**Test.** The date in `tests/system/test_evidence.py`, seen to fail on b96d476. The limit in
`tests/verdict/go_test.cpp`.

**Cost.** A member that shares its name with one that is shut out must answer each watcher once.

**What failed.** That rule alone would keep an honest spare with a revoked laptop's name missing. So a machine that
enrolled after the last revocation is exempt, which also ends that false alarm of b96d476.
