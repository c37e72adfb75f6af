# A version was thrown away if its drive was late after a crash at the switch

**Found by** a model testing the store. The peer was killed at a switch, and at the next start the drive came over a minute late. The
progress fell to zero unannounced. With no neighbour, the peer went by the older version, and moved the new one to `_aside`.

**Cause.** Reading such a ledger included a look at the output folder. The drive's absence thus passed for an unreadable ledger, which is
left out after a minute.

**Fix.** The store reads only the ledger. The bundle's own job then judges the switch, and waits for as long as the output folder is away.
`status` and the log give the reason. Other bundles no longer wait for that minute, or for a hung output folder.

**Test.** `Drive.ThatIsMinutesLateAfterAKillAtTheSwitchCostsNothing`, which fails without the fix.

**Cost.** Until the drive is back, that bundle is not served, even if it is published on this machine meanwhile.
