# Bug 44: one edit under the publisher's own `OUT` stalled the fleet

**Found by** a model testing random histories. The publisher's copy was edited before anyone had fetched the version. It asked the
network for the segment, which nobody had, and never read the published folder again.

**Cause.** The published folder was a source of bytes only for the first copy.

**Fix.** `store::OriginFeed` overhears what a download says it has lost, reads that from the published folder, and hands it in as a
neighbour would. If the copy is left modified, because a program has it open, the segment is served from the published folder alone.

**Cost.** While a segment is missing, the published files that it lies in are looked at every 5 s, and read if they have changed.

**Test.** `test_an_edit_under_a_publishers_output_folder_does_not_stall_the_fleet`, with the file closed and kept open. Both fail on 087e4df.

**Not chosen.** Giving the repair the folder as a local copy does nothing while the file is open, since no repair begins then.
