# A bundle that is closed during an update stays readable

**Found by** a model testing programs that use installed files.

**Cause.** The staged tree gets its modes only in the last survey.

**Fix.** None yet, for lack of time.

**Test.** An expected failure in `tests/system/test_open_replacing.py`.
