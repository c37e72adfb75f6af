# Five kinds of mutant were not caught

**Found by** a model reading the journal.

**How it showed.** A sync, the move of a log, or a check for a writer could be removed, and no test failed.

**Cause.** A second guard usually does the same.

**Fix.** Each has a test in which it stands alone, such as a withdrawal with no room for a folder. `scripts/teeth` has
six more mutants, and each was seen to fail its test.

**Test.** `Guards.*`.
