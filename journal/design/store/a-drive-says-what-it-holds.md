# A drive's own record outranks the state folder's

## The problem

Three faults had one cause: the peer believed its state folder about a drive that knew better.

- A running laptop's card was updated on another machine and came back. The peer put version 1 back and called it complete. It had asked the drive only once.
- After a restore of the state folder, `status` said that version 1 "stays installed" over a sound version 2, and called its files modified. The peer knew that head, but had no index, and no ledger for the tree.
- After a loss of the state folder, a correction on a tight disk deleted the staged tree of the version before it. With no ledger that tree was no forerunner, so its room could not be given up piece by piece.

Models that tested the real program found all three.

## The rule

Every tree has its head and index beside it: in its staging mark, which becomes a note about its home once the version is complete.
What the peer finds there goes into its ledgers, and from then on the ordinary code applies. The tree that `OUT/NAME` leads to is
installed and unchecked. A staged tree is an unfinished version. The drive is read at a start, at each new target, after any trouble, and once more at the switch.

| Option | Verdict |
|---|---|
| Read the head at every step while the target is incomplete | A prototype ended the first fault in 3 of 3 runs, and left the second. It costs several calls a step, and a drive that is mounted within a step still passes |
| Mend only what `status` prints | Not built. The peer would still build a second tree of a version that it has, and could not check it without a neighbour |
| One note for each version, apart from its trees | Not built. It needs its own rule for when it goes, also in former folders. A mark and a home's notes have one |
| Write the note just before the switch | Not built. That adds two syncs to every small update. The mark is written while the first packets are on their way, and its rename needs no room |
| **The mark holds the description, and found trees get ledgers** | Chosen |

A tree of an earlier release has only its head. It counts as installed at once, and is checked when the index has come from a neighbour.
It gets its description when it is next found complete, if there is room.

A head on the drive counts only if its key is known and valid, and if the version is meant for this machine, as before. A tree that a known
head withdraws is left to the withdrawal. `status` goes by the state folder, so after a restore it is right from the peer's first start.

A repair's staged tree was already a forerunner, except where whole files are taken over on a disk with no holes. That now uses the same list.

## Cost

The index lies on the drive once more for each tree, and a download syncs one more file at its start. A forerunner costs eight reads at each change of target.
One flag was deleted, and about 250 lines were added.

## A wrong guess

That no test would mind. One restored a peer beside a later version's staged tree, and expected it to settle on the earlier version.
The peer now learns of the later one from that tree. The test keeps its case with the empty marks of an earlier release.

Supersedes: bug-new-late-drive-after-a-restore.md
