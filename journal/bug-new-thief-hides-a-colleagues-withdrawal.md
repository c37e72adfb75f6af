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
