# An unwritable disk passed an old version

**Found by** an earlier tester, and filed as a limit. A peer heard of a version that no disk would take. After a restart of the machine, `status` and `verify` passed the old one.

**Cause.** Nothing could record the news.

**Fix.** With no peer running, nothing is complete while the state folder refuses to be opened for writing.

**Test.** `tests/system/test_heard_versions.py`, `…still_takes_no_writes`.

**No fix is possible** once the machine has restarted and the disk works again: every byte is then as on a machine that never heard. That keeps its expected failure. A disk that opens files and only fails the writes is not probed, since that would take a write.

This doubt made `export` say "A bundle is not exported", though it had written every one. It now says that the export may lack something, and why. The test is in `test_true_reports.py`.
