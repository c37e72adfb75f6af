# A publisher whose trial was replaced prevented a go (open)

- **Found by** the mixed histories, with seeds 60 and 70 and four rounds.
- **How it showed.** The office sent a trial, and the branch sent those machines another. The office stayed `old_version` until the trials ended.
- **Cause.** A machine takes no further trial that does not name it, but the verdict accepted its own only while that stood.
- **What we tried.** A machine that knows all the heads is up to date with any trial that is later than the version for it.
- **Test.** `tests/system/test_replaced_trials.py`.
- **Undone.** A model testing that got a go for a publisher that had missed the rollback of its trial. A false go is worse, so the test is now expected to fail.
