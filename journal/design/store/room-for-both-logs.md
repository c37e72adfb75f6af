# A correction copies saved packets wherever both logs fit

**The problem.** Mixed seed 82 reported a needless discard. A laptop had 130 kB of packets of a version of 950 kB, and more free space than the
whole correction needed. The correction *moved* the packets that it could use, and cut the rest off the old log. Had the correction's holder left,
the laptop would have fallen back on a version whose saved packets were gone.

**The cause** was the test for "room is plentiful": eight times the old log. That is far more than the version's own size once the log is an eighth full.

| Option | Verdict |
|---|---|
| A smaller factor | Not built. Any factor is wrong for some log, and it would have been fitted to the seed |
| Copy whenever the copy fits | Not built. On a state folder's own disk, a run of corrections would leave the newest log no room to grow |
| **Also copy whenever the disk could take every packet that the version lacks** | Chosen. The log can never need more, so the old one is not in its way |

On a shared disk the old log is still a spare, which goes if the version's files need its room.

**A wrong guess.** The seed drew tight disks, so the first suspect was the checker's idea of a full disk. The checker was right.

**Test.** `Corrections.LeaveThePacketsThatTheyCannotUseWhereBothLogsFit`. Without the rule, the fallback recalled 17 kB in place of over 1.6 MB. No lines were deleted.

## And files on FAT

Mixed seed 904 was of the same kind. On FAT a correction took over a forerunner's file if that was larger than half of the free space, though the whole correction fitted beside it.
Files that only might be of use already stayed where the correction fits. Now all do, which removes a case. The test is `Corrections.LeaveAFileOnFatWhereBothCopiesFit`.

**Replaced.** Mixed seed 31336 broke this rule too. Packets are now copied whenever the copy fits, and the old log goes when the new one lacks its room.
See [the bug](../../bugs/bug-new-correction-discards-packets-though-a-copy-fits.md).
