# A push of the build before the last undoes a withdrawal (open)

- **Found by** a model testing the fixes to `publish --push`.
- **How it showed.** After v1, v2 and a withdrawal, a push of v2's files gave 2. One of v1's files gave 0, and sent them out again.
- **Cause.** `Lineage::as_next` takes the second content from a rollback or from the version for all. After a plain publication, that is the first content again.
- **Fix.** None was tried, for lack of time. It would also refuse a push that is meant to bring back the last good build.
- **Test.** `tests/system/test_push.py`, as an expected failure.
