# Bug 48: a share or seed that hangs or goes stopped more than itself

**Found by** models testing histories and the documents' caveats.

**A seed that is unplugged** was never fetched, since only a seed that had never been whole was given up. Now one that stays missing or empty
for 20 s becomes a download, unless it lies at `OUT/NAME`. If it returns before anything has arrived, it is served in place again, so a
disk that is too small for a copy is not stuck. Test: `Places.ASeedThatStaysAwayIsFetchedButOneThatComesBackIsNot`.
At first a changed seed was given up too. A program then read its own changes there while the copy in `OUT` got a go.

**A seed that hangs while it gives bytes to a download** held up the bundle, since only the first probe was guarded. Now each scan and
read of a seed runs on a thread that can be left behind. It is given up when a probe beside it gets no answer either, so a share that is
merely slow is still used. That costs a thread for each read. Test: `test_a_seed_that_hangs_while_it_gives_its_bytes_is_done_without`.

**An output folder that hangs at the start** kept the peer from starting, without a word. After 15 s it now names the folder, takes its place
from the record of the last start, and claims it at the first use. So it joins the fleet and reports why its bundles are stuck. Test: `test_a_peer_starts_though_its_output_folder_does_not_answer`.

**A matching seed that hangs while it is checked** held up its bundle, since those reads change the store's own state and could not be
left behind. We first thought that it needed a file system in between. It was enough to put all that a look changes into one shared
object, `Source::Lookout`, which a look that hangs keeps. The comparison of names and the reads for neighbours are guarded too. The seed is
then given up like one that differs. That costs a thread for each look. Tests:
`test_a_matching_seed_that_hangs_while_it_is_checked_is_done_without`, and the two of names and of a read for a neighbour, which fail without their guards.

**A seed that hung after it was complete** was waited for, since programs may rely on it. That held the bundle's whole job, so no later version
came in until the share answered, even after a restart. Now it is treated like one that is unplugged: the bundle is fetched, and the seed is served
again if it answers before anything has arrived. A path that has hung fails at once until its probe returns, or each later look would cost
another 14 s. Only a seed at `OUT/NAME` is still waited for, since no copy can take its place. That costs a thread for each read of a seed, for as long as
it is served. Tests: `test_a_seed_that_hangs_once_complete_does_not_keep_the_next_version_out` and the two after it.

A model testing histories found that a seed which hung at a restart was never used again, so a relay with no room for a copy stalled. It is now
gone back to in the same way, even if it did not answer at all at the start. Test: `test_a_seed_that_hangs_at_a_restart_is_served_again_once_it_answers`.

**A start with no record of the drive** waited while the output folder hung. To take the path as it was typed would leave the mount point unknown. A hung
share is often unmounted by force, and the peer would then install into the bare mount point. So the peer follows those links that it can read, and takes the
mount point from the system's table. If the folder later turns out to lead elsewhere, through a link on the share itself, it installs nothing and asks
for a restart. Tests: the last two in `tests/system/test_hung_share.py`.

The test of a restart also showed that the start hung in its look for an export's label in a seed. That is now guarded too.
