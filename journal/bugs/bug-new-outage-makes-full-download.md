# An outage turns an update into a full download

Found by a model checking recorded histories.

Lists of chunks are kept only in memory. After a restart and 20 s without one, `Salvage::poll` answers with no local bytes,
even with no neighbour at all, and nothing asks again.

**Fix.** The store no longer has a timer, since it cannot tell an outage from a swarm that has no list to give. The planner counts the 20 s,
only while a neighbour that answers offers a waiting segment and nothing comes. Then only those segments go without their lists.

**Test.** `test_updates.py::test_an_outage_does_not_make_an_update_larger`.

**Cost.** A segment that only unfinished holders have now waits until the rest of the fetch has gone quiet.
