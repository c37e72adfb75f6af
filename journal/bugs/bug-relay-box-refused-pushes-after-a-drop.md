# A relay box refused pushes once every version had been dropped

**Found by** a model testing the fixes to `publish --push`.

**How it showed.** After `key replace --drop` of every bundle and a restart, a first contact that was only a relay was taken for wiped. In a fleet older
than an hour it needed no restart: the push was told to use `--number 1`, which the replacement forbids.

**Cause.** A relay keeps no untrusted head, so nothing told it from a blank machine.

**Fix.** A peer that sees its last head go says so, as one with untrusted heads does. The trace of its state folder keeps that over a restart, and counts
only beside the replacement, so a wipe still shows.

**A wrong guess.** The first try waited for the relay's heads to become untrusted. They vanish instead.

**Test.** `test_push.py`, the last.
