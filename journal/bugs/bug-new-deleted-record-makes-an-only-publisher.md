# A second publisher whose record was deleted passed for the only one

**Found by** a model testing the operator's tools. A seed had published the office's files unchanged, and its `NAME.last` was then deleted. Cut off from the
office, it gave 0 on the old version to a laptop whose first contact was the office.

**Cause.** With no record, any ledger that was served from a published folder stood for a version that was signed there. An unchanged publication leaves such a ledger too.

**Fix.** That follows only for a head of format 1, since 0.1.0 alone signed without a record.

**Tests.** `test_a_second_publisher_whose_record_was_deleted_does_not_pass_for_the_only_one` in `tests/system/test_confirmers.py`, which fails without the fix.
The test of 0.1.0's only publisher had made its state by deleting the record, and now uses the one that 0.1.0 wrote.

**Cost.** The only publisher passes for one of several once its record is deleted.
