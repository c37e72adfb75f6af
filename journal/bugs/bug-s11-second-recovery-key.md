# A second `key init` split the fleet, and nothing said so

**Found by** a model testing enrolment.

**How it showed.** After a restore and a second `key init`, a laptop that knew the first recovery key took no version of a new publisher's key.

**Cause.** The other key's entries were dropped without a word.

**Fix.** The records remember that they were offered one. The log and `status` on both sides name the cause and the cure. A peer cannot switch by itself, since the second key may be a thief's.

**Test.** `test_second_recovery_key.py`.

**Cost.** Each such laptop still needs the new `fleet.toml`.
