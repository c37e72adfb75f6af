# One failed read, or an import, lost a revocation

**Found by** models testing disk faults and sticks.

**How it showed.** A second publisher signed a version without a revocation that it had heard of, and the revoked laptop got it.

**Cause.** A peer set a file aside that it could not read. Once that was readable it neither counted as damaged nor was read. And `import` wrote an older stick's records over a damaged file.

**Fix.** The file that was set aside is read with the others. The peer and `import` take the file over through one function.

**Test.** `test_a_trust_file_that_was_set_aside_counts_once_it_can_be_read` and `test_an_older_stick_does_not_pass_for_the_repair_of_a_trust_file`.

**Cost.** None.
