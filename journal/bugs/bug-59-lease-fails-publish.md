# Bug 59, in part: a file server's lease fails publish

**Found by** a model testing the defaults.

**How it showed.** While another program held a lease, `publish` failed, although the holder gave way in 50 ms.

**Cause.** Files are opened without blocking, for fear of pipes. Such an open fails at once on a lease.

**Fix.** It is repeated for up to 5 s.

**Test.** `tests/system/test_hidden_writers.py`.

**What failed.** The store also opened a staged file under its own lease, and relied on that failing at once. Reuse after a lost state folder crawled
until that call was changed.
