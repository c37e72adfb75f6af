# A cleared SQLite journal leaked rows, or prevented a go

**Found by** a model testing the operator's tools. With `journal_mode=PERSIST`, `--exclude '*.db'` sent the database's rows in its journal.
`--exclude '*-journal'` gave 0, and then the publisher was never complete.

**Cause.** `publish` took a journal with no header for harmless, though it keeps old pages. The peer and `verify` took any journal with a
size for a change.

**Fix.** Any log with content beside an SQLite database that is left out is refused. `publish`, the peer and `verify` judge a log that is
not signed by one function, `may_hold_changes`, which passes a journal whose header is all zeros.

**Tests.** The two tests of a cleared journal in `tests/system/test_publish_guards.py`.
