# `rollback` signed the content of two changes earlier

**Found by** a model testing the operator's tools.

**How it showed.** A publisher that had been off, or was restored, heard of a rollback that it had no record of. Its own `rollback` then sent the fleet v1 where v3 was due.

**Cause.** The note of a replaced version named its successor by content hash, and a later version had that content again.

**Fix.** The note names its successors by id. `find_way_back` is the one place that chooses, from that note or from a ledger that the signed ancestry shows to come just before. Otherwise nothing is signed. A note of the first format counts only if the ancestry has no gap, or shows that this machine signed all that came between.

**Test.** `test_way_back.py`, and `GoingBack.*` in `tests/publish/way_back_test.cpp`.

**Cost.** The note has format 2. A machine that cannot prove the way back refuses, where it used to guess.

**What failed.** The first fix took a head's parent for the fleet's last version. A model testing it restored a publisher, skipped numbers with `--number`, and went back to the restored content. Numbers that a restored publisher skips now [leave no way back](bug-new-numbered-version-had-no-way-back.md). We first excused a publisher whose peer had a neighbour, but that can be a new laptop.
