# `--exit-when-complete` gave 1 beside a live first contact

**Found by** models testing the known issues and the fleet's view. There are two causes.

**Fixed: a first contact that was met at its LAN address.** It was known by the connection's address, and a dial that reached the
same peer at the listed address was dropped without a word. The link now reports who answered each dial, and `Touch` knows a first
contact by that identity. A peer that is about to give up dials its missing first contacts once more, which costs a few datagrams.
The test is `test_a_first_contact_counts_when_it_is_met_at_its_lan_address` in `tests/system/test_exits.py`.

**Fixed: a crowd at a thin uplink.** A publisher that had spent its allowance ignored dials, and a laptop could not tell that from a
publisher that is off. It gave up after 10 s. Waiting two minutes for any silent first contact would break the promised answer within 10 s,
and deferring every dial would spend the uplink that the allowance protects. So only a laptop that is about to give up says so, by a bit in
its dial, and such a *last call* always gets at least a deferral. Other crowds are treated as before. That costs the publisher about fifteen
datagrams of under 100 bytes for each such laptop on a long path. A crowd so large that these alone fill the uplink for 10 s still cannot be answered in time.
The test is `test_a_crowd_waits_for_a_busy_publisher`.

The first form called after 2 s, every 400 ms, and failed that test in 4 of 12 runs. We blamed the replies to other dials, and then too few copies, but calling
every 75 ms left as many laptops unanswered at 8 s. A trace showed that the publisher's first data fills its queue from the fifth second on, and makes the
round trip 3 s. So a laptop that is alone now calls after 0.5 s, and in 12 runs all had a word within 8 s. That has a cost at 64 kbit/s: the early deferrals name
no other peers yet, so the test's last laptop hears of the new bundle after about a minute instead of about 15 s.
