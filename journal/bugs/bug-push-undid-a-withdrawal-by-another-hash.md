# A push of the very files undid a withdrawal

- **Found by** a model testing the fixes to `publish --push`.
- **How it showed.** It gave 0 if the files had been rolled back first, if a trial was open, or if the bundle had grown.
- **Cause.** A withdrawal named only the newest content. And a hash depends on the size of the segments, which the next version forgot.
- **Fix.** It names a second content, and keeps that size.
- **Test.** `tests/system/test_push.py`.
- **Cost.** Up to 14 bytes in a withdrawal. Files are still missed if they were hashed by a release before 0.4.0, are packed in another way, or are older than those two.
