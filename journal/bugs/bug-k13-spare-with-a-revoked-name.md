# `revoke NAME` went wrong once a spare had a revoked laptop's name

**Found by** a model testing enrolment.

**How it showed.** It said "Already revoked" and left a lost spare in, if nobody had met that. If the spare was known, a repeat of the first revocation shut it out for good.

**Cause.** Revoked ids were passed over before the fits were counted, and a repeat signed nothing. That also kept a repeat from finishing a revocation that a power cut had ended.

**Fix.** A name that fits two ids needs an id. So does a revoked machine's name while some member's name is unknown. A repeat always renews the join key, and removes the draft that a killed command left.

**Test.** `test_lasting_revocations.py`.

**Cost.** Each repeat outdates the copies of `fleet.toml`.
