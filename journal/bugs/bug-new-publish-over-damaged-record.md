# Publishing over a damaged record, and `--number` after a withdrawal

**Found by** a model testing the operator's tools.

With the record of version 3 damaged, `status` said to publish again. That signed version 1, or the very same head, which a running
peer had already given up on. The next number came only from sound ledgers. It now also passes the damaged record's label and the note
of the last publication. Test: `test_a_publication_over_a_damaged_record_takes_the_next_number_and_is_served`.

A blank publisher's `--number 3` carried no floor, so a new laptop fell back to a version 1 that had been withdrawn as 2. A floor at 3 would
have every laptop remove its files while it waits. Instead the head says which numbers its publisher never saw, and no peer falls back to
those. Test: `NoFallBackToANumberThatThePublisherPassedUnseen`. The cost is that after such a recovery, a laptop that cannot get the new
version does not fetch an older one meanwhile.
