# A thief's version made a publisher forget a colleague's withdrawal

**Found by** seed 116 of the mixed histories.

**How it showed.** A branch withdrew a bundle and published it again. A thief signed the next version, and the office replaced that key and published. A laptop that had missed it all kept the withdrawn files as its previous version.

**Cause.** An untrusted head's floor may be the thief's own, so the office went only by what it had signed itself.

**Fix.** It also takes the floor of every trusted head that it has on record.

**Test.** `test_colleagues_withdrawals.py`.

**Still open.** After two untrusted versions the office has no trusted head left. To believe theirs would carry out a thief's withdrawal. A fix needs each peer to keep a floor for each signer, which we have not tried.
Seed 183 showed it once after a single version of the thief's too, where a trial had followed the withdrawal.
