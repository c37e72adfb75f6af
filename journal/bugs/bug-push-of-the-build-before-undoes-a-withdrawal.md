# A push of the build before the last undid a withdrawal

- **Found by** a model testing the fixes to `publish --push`.
- **How it showed.** After v1, v2 and a withdrawal, a push of v2's files gave 2. One of v1's files gave 0, and sent them out again.
- **Cause.** `Lineage::as_next` takes the second content from a rollback or from the version for all. After a plain publication, that is the first content again.
- **Fix.** [A push follows a withdrawal or a rollback only when told its number](../design/fleet/a-push-needs-a-word-after-a-recall.md). The hashes in heads are gone.
- **Test.** `tests/system/test_push.py`.
- **Cost.** The first corrected build needs `--after N`.
