# A head was fixed before its patch was made

- **Found by** a model testing the publisher's tools, and a model testing revocations and withdrawals.
- **How it showed.** Two pushes gave 0 for one number. A `publish` overruled a withdrawal, and missed a revocation, that came during its patch.
- **Cause.** The number, floor and basis were chosen up to a minute before the release.
- **Fix.** The head is signed after the patch, until a look finds nothing new. A withdrawal or rollback since the command began stops it.
- **Test.** `tests/system/test_late_signing.py`. `tests/publish/patching_test.cpp` has the revocation.
- **Cost.** A version that follows a newcomer has a patch for the version before that.
