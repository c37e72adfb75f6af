# The state `modified` outlasts its cause

Found by a model testing client programs.

`Progress::take` clears it only when the copy is complete, so it hides that the repair has no source.

**Fix.** The store says when the repair goes on. It could not be told from `Lost`, which also comes for each further change.

**Test.** `test_causes.py::test_a_repair_without_a_source_says_so`. No cost was seen.
