# Progress that a version borrowed from its twin fell back to nothing

**Found by** the fault suite, on mixed seed 41148.

**How it showed.** A laptop published a trial, and the office published the same files for all under the same number. The laptop reported all bytes of the
office's version as saved, and after a power cut it said 0. It turned out to need no fault: the promotion of a half-fetched trial showed 0 too.

**Cause.** `progress` counted the bytes of any open version with the same number and files. Nothing recorded that, and an unfinished trial is closed at once.
The laptop also fetched the files again, since a trial's published files were no source while their copy was unfinished.

**Fix.** The ledger records its twin's totals, and they are shown until nothing is left to copy. If less has been taken over by then, `discarded` says so.
The published files of a twin, or their snapshot, are a source.

**What failed.** Applying the rule of `status` to every twin cured `status` alone. Adding the bytes to the ledger's own totals was not built, since room,
seeds and `rollback` go by those. The first version of this fix only announced the loss, and the seed then showed the missing source.

**Test.** `test_fleets_history.py::test_nor_does_a_restart_before_it_has_taken_the_trials_files`, and the seed.

**Cost.** Two numbers in a ledger, for a moment.
