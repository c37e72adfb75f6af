# The fleet gave a go for the old version when the publisher had lost the new one's ledger

**Found by** a model testing the operator's tools. Version 2 was published beside a stopped peer, and its ledger was then zeroed. That peer's page,
and `fleet` on other machines, gave a go for version 1. Only `fleet` on the publisher gave none.

**Cause.** The peer held the record of a publication only against heads with the same number or a higher one.

**Fix.** A record is *lost* if no ledger of that name has its number or a higher one. It then counts as ignored until the peer knows such a head. If no
version of that name is left, the machine's other bundles carry the obstacle. The log says what to do.

**Not taken.** Objecting to every head below the record's number would raise a false alarm for a moment of each publication.

**Test.** `test_a_publisher_that_has_lost_the_ledger_of_its_last_version_prevents_a_go` in `tests/system/test_confirmers.py`, which fails without the fix.

**A model testing that fix** found three places that it had missed. Each test follows that one, and failed before.

| How it showed | Fix |
|---|---|
| That peer still confirmed version 1, so `--exit-when-complete` gave 0 beside it | It answers as a peer that is still learning, until it has a head with that number |
| `status` there gave no reason for the no-go | It reads whether a record is lost |
| `fleet --wait` on the publisher missed the deletion of the record, which the log advises | It reads the state folder again while a record is lost |

**Left as it is.** A lost first version prevents a go for the machine's other bundles too, and `withdraw` does not know its name. Publishing it, or deleting the record, ends that.
