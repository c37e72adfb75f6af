# A write just before a replaced file is removed is lost

**Found by** a model testing programs that use installed files.

**Cause.** The pruner looks and then unlinks by name. The look is now later, but the gap remains. The file would have to
lose its name before the last look.

**Fix.** None yet, for lack of time.

**Test.** An expected failure in `tests/system/test_open_replacing.py`.
