# One unreadable sector in an old version's record stopped every signing command

**Found by** a model testing the store, with a bad sector under the record of a version that had been replaced.

**Cause.** A command about one bundle failed if the disk kept any of that bundle's ledgers from being read, since it might be the newest. It never asked whether that could be so.

**Fix.** A version's folder is named by its id, and each head lists its forerunners. So a ledger is not needed once a trusted version for all machines descends from it.
A lower number is not enough: a withdrawal can outrank a higher version that was signed without knowing of it.

**Test.** `tests/publish/bad_sector_test.cpp`. Its first case was an expected failure. The second shows that the newest record still stops the command.

**Cost.** None in speed. If the unreadable version was still the installed one, it is treated like one whose record is damaged.
