# A waiting version held up pushes and deletions

**Found by** a model testing the fix in bug-a-version-passed-the-lower-of-two-withdrawals.md. No release had it.

**How it showed.** Every push from a waiting machine gave 1, though a publication is what ends the wait. And an `import` of a stick with both the withdrawal and the
waiting version left the withdrawn files in `_versions`.

**Cause.** The version waited before its index was fetched, and before it was on record. A push checks its files against that index, and nothing is deleted before that record.

**Fix.** It waits once it has saved its index. The same files, published on a waiting machine, still make a new version, which a stick can carry.

**Tests.** In `test_unaware_publishers.py`, `test_a_stick_with_both_removes_the_withdrawn_files` and the two after it.

**Cost.** A waiting machine fetches the list of files.
