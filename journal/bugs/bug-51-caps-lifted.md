# Bug 51: caps were lifted or exceeded

**Found by** a model testing delivery, and one that tried the manual's caveats.

**How it showed.** Under `--exempt-site`, a pause, a move off the LAN or a shared label lifted the caps: 600 Mbit/s passed a cap
of 20. `--down 64kbit` let in 272 with eight holders, and `--up 64kbit` let out 129 of reports.

**Cause.** The exemption went by the least round trip ever seen, and a stamp of over 8 s ago read as zero. Each parent had a least
grant, whatever their number. Reports were charged to `--up` but never waited for it.

**Fix.** A member is exempt only after two round trips under 50 ms, 100 ms apart, within the last 3 s. A capped child pings for
them. Wrapped echoes are dropped. The cap limits the number of parents and each grant. Reports wait for `--up`, oldest first.

**Tests.** `tests/sim/caps_test.cpp`. Six of its seven cases fail on the old code. The seventh, a label under `--up`, passes on both.
`SiteLabel.LiftsItOnASlowLocalNetwork` demanded this very bug for a namesake 100 ms away, and that line now demands the cap.

**Cost.** A site whose members are over 50 ms apart is no longer exempt. A move can go uncapped for up to 3 s. A small `--up` can slow a download.

**Not taken.** Ending a neighbour's membership of the site by recent round trips. A queue on Wi-Fi would then break a site up, and
each member would fetch its own copy over the metered link.

**What a model testing this fix found.** One member that had moved away put the whole site under `--down`, so each such member's
grant is now limited by itself. Under 79 kbit/s a peer kept its one parent however slow, so the least grant now shrinks with the
cap. A move to a link of 36 ms was still exempt, so a round trip must also stay within 25 ms of the path's best. Each has a case in
`caps_test.cpp` that fails on the first fix.

**Handshakes, gossip and pings** were not counted at all, so a laptop with `--up 16kbit` among 24 holders sent 38 kbit/s (simulated).
`link::UpCap` is now the one account of all that leaves. It paces, keeps an exact window of 20 s, and drops such upkeep when it does
not fit. A size check whose filler was dropped is not asked, or the path would be called narrow. Tests:
`SmallUp.HoldsFromTheStartAmongManyHolders` and `SmallUp.HoldsForASourceThatACrowdDials`, which look at every 20 s, and
`test_a_very_small_up_holds_among_many_holders`. The cost: that laptop takes 37 s and not 25. Letting reports run a whole packet
ahead of the rate was tried, and left it 2.5% over in 35 s. Upkeep may come in a burst of 0.3 s of the cap. With 1 to 5 s, a source with a
crowd of 300 spent over a tenth of its cap on control traffic, the more the longer the burst. Why was not traced. With 3 to 10 s, a crowd
was slow to get its copy from a source of 16 kbit/s. Under about 500 bit/s one datagram is more than 20 s allow, and still leaves.

**An idle laptop that moved** kept the exemption for its pings and gossip, since only reports renewed it and idle members send none. With 24 members and
outsiders who kept `--up 16kbit` full, it sent 5.5% too much (simulated). The link now pings each exempt member every 18 s, in place of the idle ping, and
counts its upkeep unless the answer is quick. Simply letting the exemption run out would have put a whole site's gossip under a small cap. The cost: a move goes
unnoticed for up to 18 s, and a lost ping costs the exemption for as long. The test is `SmallUp.HoldsForALaptopThatHasMovedAwayFromItsIdleSite`.

**Still open.** A move to a link under 25 ms longer than the LAN cannot be told from a queue. That
tester also holds that a site on a LAN of 70 ms loses a promise. It does: nothing tells that LAN from a metered link, and the cap wins.
