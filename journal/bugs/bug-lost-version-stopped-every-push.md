# A version that nobody held stopped every later push

- **Found by** a model testing the fixes to `publish --push`.
- **How it showed.** After a cancelled job, or three at once, each push gave 1 until it had `--allow-shrink`.
- **Cause.** The push insisted on the newest list of files. And one that had overruled another ended before it had handed over.
- **Fix.** It checks against the version that machines keep meanwhile, and against the newest's size. A winner is handed over before the push gives 1.
- **Test.** `tests/system/test_push.py`.
- **Cost.** None.
