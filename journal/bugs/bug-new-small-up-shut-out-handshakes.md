# A very small `--up` shut out every handshake, and split the fleet

**Found by** mixed seed 59 of the fault suite.

**How it showed.** The fleet's `up` was set to 1,000 bytes a second, and the publisher restarted. Five machines that lacked a holder never met it again
in 950 s, so they got neither its versions nor the word that the cap was lifted.

**Cause.** `link::UpCap` drops upkeep that would take its debt over the burst. The five sent each other more short messages than the cap allows, and each
took the room as soon as 51 bytes were free. A dial of 628 bytes never fitted: over 23,000 were dropped. The same goes for any long message.

**Wrong guess.** That they had stopped looking. A trace showed that each dialled the publisher over 130 times.

**Fix.** A quarter of upkeep's share goes to what does not fit, whatever its length. It is charged to the same debt, so short messages then wait, and
upkeep's share and the 20 s window stay as they were. A machine with no cap, or with room under it, sends just what it did.

**Options.** Twelve laptops with `--up 8kbit` and 30% loss fetch 4 MB, and their source is away for a minute. The table gives the time from its return until
the last has finished, over 20 simulated seeds.

| Rule | Median | Worst | Seed 59 |
|---|---|---|---|
| Before | 165 s | 3 seeds took 600 s or more, where the runs ended | fails |
| Length never counts: admit while the debt before the message is low | 210 s | 300 s | passes |
| A quarter of the share ignores length (chosen) | 160 s | 210 s | passes |

**Tests.** `SmallUp.LeavesRoomToMeetASourceThatHasRestarted`, `SmallUp.LetsLongMessagesOutAmongShortOnesThatWouldFillIt` and mixed seed 59.
Each fails without the fix.

**Left.** Such machines still fill their cap with short messages while they lack a holder. Which messages those are was not traced.
