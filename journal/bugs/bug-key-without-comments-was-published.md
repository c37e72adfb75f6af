# A recovery key without its comments was published

**Found by** a model testing the operator's tools. A second publisher's key went out too.

**Cause.** Only the first key was known by its public half. The others were known by a mark in a comment.

**Fix.** The search knows every key in the trust records, and the recovery key's setting. The memo of searched files depends on those keys, so the first
`publish` after a new key reads all files again.

**Test.** `test_fleets_history.py`.
