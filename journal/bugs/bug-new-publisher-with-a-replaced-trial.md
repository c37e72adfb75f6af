# A publisher whose trial was replaced prevented a go

- **Found by** the mixed histories, with seeds 60 and 70 and four rounds.
- **How it showed.** The office sent a trial, and the branch sent those machines another. The office stayed `old_version` until the trials ended.
- **Cause.** A machine takes no further trial that does not name it, but the verdict accepted its own only while that stood.
- **Fix.** A trial's head says how many of its nearest ancestors are trials with no rollback after them. A machine that holds one of those is up to date.
- **Test.** `tests/system/test_replaced_trials.py`.
- **Cost.** 3 bytes in such a head. A trial that an earlier release has signed gives no such evidence.
- **What failed.** We first accepted any trial on a machine that knew all the heads. That gave a go for a publisher that had missed the rollback of its trial. Then the count ran on across `key replace`, which gave one for a dropped trial.
