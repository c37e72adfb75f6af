# A peer took its own staged files for a user's

**Found by** a model that checked recorded histories. A restored laptop was killed just after its start, and gave no go after the next withdrawal.
A card that came back with an unfinished download did the same, which was a known issue.

**Cause.** A ledger that said "installed here" outranked the staging mark, since release 0.1.0 could leave an installed tree under the staged name.
A restored ledger says that too, as does one that has been used with another card. The tree was then kept for good, as an earlier release's.

**Fix.** Only a ledger with no version folder speaks against the mark. A tree that has one was installed with no exchange.

**Test.** `test_an_unfinished_download_that_comes_back_is_not_kept` in `tests/system/test_swapped_leftovers.py`. Trees that were already kept stay, and `status` names them.
