# A withdrawn seed outside the output folder got a go

**Found by** a model testing how to shut machines out. A laptop that was preloaded as the manual says kept every byte, while `verify` gave 0 and the fleet GO.

**Cause.** Withdrawn files were looked for only in output folders.

**Fix.** The peer notes each seed that has been a whole copy, since its ledger goes with later versions. The one test for withdrawn files looks there too.

**Test.** `tests/system/test_last_word.py`.

**Cost.** Any file at that path counts, even an unrelated one. A seed that only gave some of its parts is not noted.
