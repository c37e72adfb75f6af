# `--on-complete` began for a version that the machine knew to be withdrawn

**Found by** a model testing the operator's tools. The withdrawal came while the peer read the copy before the command. Or the command waited behind another bundle's,
while an open database held up the withdrawal, or while the copy was a seed and the name had been published again.

**Cause.** A waiting command was dropped only once the withdrawal had been carried out.

**Fix.** It is dropped as soon as the peer's status shows a head that forbids the version. That can be a second late, so the records are also read just before the command begins.

**Test.** `test_no_command_begins_for_a_seed_that_was_withdrawn_while_it_waited` in `tests/system/test_hooks.py`, which fails without the fix. The finder's three cases pass.
