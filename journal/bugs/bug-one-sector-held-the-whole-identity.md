# One bad sector took all copies of the identity

**Found by** a model that checked records of requests against the promises. The peer did not start, or took a new identity without a word.

**Cause.** The nine copies lay end to end in 432 bytes, and disks lose whole sectors.

**Fix.** Each copy fills a sector. A reader steps over one that it cannot read, and the peer then writes the file afresh.

**Test.** `tests/system/test_travelling_drives.py`, `…keeps_its_identity…`.

**Cost.** The file has 36 kB. A short ledger's copies still share a sector.
