# A paused broadcaster held back withdrawals

**Found by** a model testing `kestrel set`, and by one testing uplinks. After any revocation, listeners heard nothing while the pause lasted.

**Cause.** A pause stopped the bulletins, which carry the records and the key that each change of those renews.

**Fix.** A pause no longer touches the bulletins or the heads.

**Test.** `test_broadcast.py::test_a_pause_after_a_revocation_holds_back_no_withdrawal`. A paused broadcaster goes on sending that small share.
