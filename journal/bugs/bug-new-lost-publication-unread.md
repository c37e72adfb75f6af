# GO though a publication lost while it was being recorded

**Found by** a model testing the operator's tools.

**How it showed.** A restored publisher's peer heard of the fleet's version while `publish` was writing its records. The command gave 1, but the page
and all other watchers said GO for good.

**Cause.** The peer read the records only when its heads or repeats changed. A version that has lost already changes neither.

**Fix.** The peer also looks at the records' folder on each tick, off its loop, and reads them for 3 s after any change.

**Test.** `test_a_peer_reads_the_record_of_a_publication_that_ends_after_it_has_lost` fails without the fix, and the finder's script passes.

**Cost.** One `stat` for each tick.
