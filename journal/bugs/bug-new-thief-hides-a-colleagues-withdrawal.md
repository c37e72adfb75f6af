# A thief's version made a publisher forget a colleague's withdrawal

**Found by** seed 116 of the mixed histories.

**How it showed.** A branch withdrew a bundle and published it again. A thief signed the next versions, and the office replaced that key and published. A laptop that had missed it all kept the withdrawn files as its previous version.

**Cause.** An untrusted head's floor may be the thief's own, so the office went only by what it had signed itself. The branch's head had left its records with the second of the thief's versions.

**Fix.** Where a fleet has several keys, the store keeps each key's standing heads in `publications/NAME.heads`. A thief can displace only those of the stolen key.
After a replacement, the signing commands take the floor of each that is still trusted. This also fixes [the forgotten trial](bug-new-trial-forgotten-in-a-theft.md).

**Test.** `test_colleagues_withdrawals.py`.

**Cost.** With several keys, one small synced file for each version. With one key, nothing is written.

**What failed.** The first fix took the floors of the ledgers alone, which outlast only one untrusted version.

**What it does not cover.** A withdrawal that another machine signed with the stolen key itself is dropped with that key, since it may be the thief's. A head that an earlier release had already let go is not in the file.

**Still open.** A model testing the fix found three ways in which the next publisher still has no trusted head with the floor. It was off, and heard only the thief's version. Or it had withdrawn the bundle with 0.3.0.
Or `key replace` kept another machine's withdrawal by the stolen key. `test_colleagues_withdrawals.py` shows the first.
We tried to have laptops keep no previous version across a replacement, unless it directly precedes the new one. That also carried out a thief's withdrawal, which `test_a_new_key_upholds_the_offices_withdrawal_and_not_the_thiefs` forbids.
