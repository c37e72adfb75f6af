# Records of nothing give their room to a version that lacks it

**The problem.** In mixed seed 921 a laptop with just the room that the manual asks for stalled 22 kB short, after fourteen versions in half a minute. The list of its files showed two kinds of waste:

| What | In that run | Why it stayed |
|---|--:|---|
| Staging marks whose trees had gone, each with a whole index | 32 kB | They were removed only once a version was complete, so their number had no bound |
| The packet log of the installed version | 44 kB | Most likely a power cut brought it back, since its removal is not synced, and by then another version was the target |

**The rule.** A version that lacks room first removes both. Nothing reads them, so the room need not call for them.

A sync after the log's removal was not chosen: it would cost every install a wait, and leave the logs that are already there. A mark stays while a version folder has its
version's name, since it may be all that describes that tree.

**Tests.** `Corrections.GetTheRoomOfTheIndexesOfTreesThatHaveGone` (15 marks without the rule) and `GetTheRoomOfALogThatAPowerCutHasBroughtBack`. No lines were deleted.
