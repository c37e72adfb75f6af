# A withdrawn seed outside the output folder got a go

**Found by** a model testing how to shut machines out. A laptop that was preloaded as the manual says kept every byte, while `verify` gave 0 and the fleet GO.

**Cause.** Withdrawn files were looked for only in output folders.

**Fix.** The peer notes each seed that has been a whole copy, or has most of the bytes by names and sizes, since its ledger goes with later versions. The one test for withdrawn files looks there too.

**Test.** `tests/system/test_own_word.py`.

**Cost.** Any file at that path counts, even an unrelated one. A seed that differs by more than half is not known for a copy of the bundle.
