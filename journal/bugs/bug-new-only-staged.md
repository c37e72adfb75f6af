# A tree without a record was deleted unread

**Found by** a model that read the code for root causes, and shown by one testing the operator's tools.

**How it showed.** Release 0.1.0 was killed just after the exchange, which left the user's own folder under a staged name, and the state
folder was lost. Its files were read-only and had dates in even seconds. The next release deleted them unread. The same sweep deleted
12 MB of a newer version's download when the state folder was restored from a backup.

**Cause.** `only_staged` judged a tree by its dates and modes, and the sweep took any staged tree without a record for a scrap.

**Fix.** A mark with the version's number is made durable before anything is staged. Only a marked tree, with no switch marked, is ever
deleted unread or written to without a ledger. Any other goes to the pruner. A marked tree of a later version stays, and serves as a
source of bytes, until that version or a later one is complete or its room is needed.

**Tests.** `ProofOfATree.*` in `tests/store/proof_of_trees_test.cpp`.

**Cost.** One more sync at the start of a download. If an older release's unfinished download loses its record, its unfinished files go to
`_aside`.

**What went wrong on the way.** A mark named `NAME@ID.staging` was mistaken for the tree by tests that look for `NAME@*`. Ignoring a failure
to make it set empty files aside after a power cut. And the bytes were kept but hardly reused: an open now waits for a lease, and the
writer opened the staged file as a source while it held its own lease on it, for 5 s a segment.

**Without a test.** A switch was not marked if `OUT/NAME` appeared only between the last look and the move. It now is. I found that by reading, and have
no test that hits the moment.
