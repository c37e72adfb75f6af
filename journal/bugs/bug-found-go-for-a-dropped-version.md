# A go for a thief's version on laptops that were off

**Found by** a model testing the clients.

**How it showed.** After `key replace --drop`, the very machine that dropped the version gave a go for it.

**Cause.** Only a peer's own card said that a version was untrusted.

**Fix.** Once any key has been replaced, the watcher needs the signed head of each version in use, and checks it against
its own records.

**Test.** `tests/system/test_old_cards.py`, seen to fail on b96d476.

**Cost.** In such a fleet, each count fetches one head for each bundle.

**Left.** A model testing the fixes showed a false alarm. If only a machine that is off names a thief's higher number,
no head can be had, and its card looks like one with a sound later version. There is no go until that machine is on or
revoked, or a higher number is published, as the verdict says. The same file has this as an expected failure.
