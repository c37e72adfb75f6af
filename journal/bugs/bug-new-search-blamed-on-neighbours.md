# A long search of the old files was blamed on the neighbours

**Found by** a model checking recorded histories. Beside a live publisher, the log said that no neighbour had the missing parts.

**Cause.** A segment is not fetched until the store has said which of its bytes are in local files. The phase knew only that no packet came.

**Fix.** While segments that are on offer wait for the store, the phase is `checking`. Nor does that time count towards giving a version up for lack of a holder.

**Test.** `test_waits.py::test_a_long_search_of_the_old_files_is_not_blamed_on_the_neighbours`, which failed without it. No cost was seen.
