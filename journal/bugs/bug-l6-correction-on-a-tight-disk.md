# A correction on a tight disk started from zero

**Found by** a model testing saved progress.

**How it showed.** A laptop with room for 1.3 bundles had decoded 34 of 100 MB when 100 bytes were corrected. It
discarded all that, and received 106 MB.

**Cause.** The new version reserved room for all its bytes, also those in the old staged tree. When that failed, every
unfinished version was dropped before a byte had been copied.

**Fix.** The claim counts the room that unfinished versions will give up (`Forerunners`). Each of their segments is
freed, by a hole or by removing its file, once the new ledger has it durably. On a disk with no holes, a file that
cannot be there twice is renamed into the new tree. The same laptop now receives 63 MB after decoding 35.

**Test.** `Corrections` in `tests/store/correction_test.cpp`, also under power cuts, and
`tests/system/test_tight_disks.py` on ext4 and exFAT.

**Cost.** More commits while segments are moved, up to one for each segment on a very tight disk. The old version still
gets a `discarded` event, since a fall back to it would begin with lower totals.

**What is left.** With no holes, a large file whose content an insertion has shifted is fetched again. The simulated
disk gave no blocks back for a hole, and had to learn that first.
