# On a nearly full stick, `export` wrote an update that the laptop could not use

**Found by** a model testing enrolment.

**How it showed.** It exited with 0, but had built on a trial, or on an export that was sealed before the laptop was admitted.

**Cause.** It took the newest export that it could open itself.

**Fix.** The base must be for all of the new version's machines, and its label is sealed again for today's members. `export --update` likewise walks the signed history past trials.

**Test.** `test_full_stick.py`.

**Cost.** One more label is written.
