# A peer aborted as it ended

**Found by** a run of all tests, once: "double free or corruption" after `complete`, and no exit code of 0.

**Cause.** Threads that may hang on a disk are never joined. One was still ending, which has OpenSSL free that thread's state, while OpenSSL's exit handler freed all of it.
ThreadSanitizer showed this race in 3 of 12 loops of 28 short runs.

**Fix.** The program flushes its streams and ends with `_Exit`, so no exit handler or static destructor meets such a thread.

**Test.** `test_exits.py` checks that none runs, and failed before. The race itself is too rare for a test.

**Cost.** LeakSanitizer no longer checks the program itself as it ends. It still checks the unit tests.
