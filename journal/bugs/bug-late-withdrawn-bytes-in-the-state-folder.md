# Withdrawn bytes stayed in a publisher's state folder

**Found by** a model testing the operator's tools.

**How it showed.** A snapshot stayed under `--only`, and so did the files of a rollback that had been cut short. Both
were under a go.

**Cause.** Pruning waited for the next version's index, which never came. The rollback's folder had the withdrawal's own
number.

**Fix.** Withdrawn versions and their patches go without that index, and that number goes too.

**Test.** `test_withdrawn_bytes.py`.
